# Review against the libraries, and of what other keys can do

The simulator and the history checker run only well-behaved peers, on disks whose `fsync` succeeds. This review read the code for what they cannot reach: library behaviour on errors, and input from keys that are not members.

Versions: Python 3.11.7, SQLite 3.40.1, OpenSSL 3.0.19, aiohttp 3.14.5, msgspec 0.23.0.

## Mismatches

| Subject | Assumption | Fact, and how it was established | Fix |
|---|---|---|---|
| msgspec | What decodes also encodes. | An untyped field decodes a map with integer keys, and the deterministic encoder raises `TypeError` for it. With real peers, one such entry stopped the process. Any key may offer entries. | `encode_value` raises `LedgerError`. |
| `fsync` | A resumed download that verifies and syncs is durable. | After failed writeback, Linux marks the pages clean and reports the error once ([PostgreSQL wiki](https://wiki.postgresql.org/wiki/Fsync_Errors)). The retry would verify the cache, sync nothing and vote. Tested on a model of the page cache, not on a failing device. | Kept chunks are written again. |
| aiohttp | Without an access log, no request text is logged. | A parse error is logged with the offending line. A token followed by a carriage return, as from a file with CRLF line ends, appeared in the log. | A filter keeps only the error's type. |
| SQLite | `data/` has mode 0700. | Not if it existed before, as a mount point does. The database was then world-readable. | It is created with mode 0600, which its log inherits. |
| SQLite | `mode=ro` needs no write access. | It creates the log. As an unprivileged user in a read-only directory, opening failed with "attempt to write a readonly database". | `immutable=1` if the directory is read-only and has no log. |
| Gateway | A former member gets only its last model. | It could request that model as a delta against any later model whose hash it knew, and the difference exposes the later one. | Its `base_hash` is ignored. |
| Gateway | A former member's heartbeat is harmless. | A claim of a later round made every member consider itself behind. With real peers, the rounds stopped. | A claim beyond its last round is treated like that of an unknown key. |
| Transport | An unauthorized key costs about 1 MiB. | One call to it raised its frame limit to 128 MiB permanently, and 256 MiB of unread frames could queue, on each of 256 connections. | The limit returns after the call, and also bounds the queue. A neighbor list has a maximum length. |

Each fix has a test that fails on the earlier code. The `fsync` test covers the new function only.

For the `fsync` error, the alternatives were to stop the process, or to delete the partial file. Neither helps if the process is killed first, or restarts with the same page cache. Writing again covers both, and costs one write of the kept chunks in a resumed download.

Two guesses were wrong. msgspec raises `DecodeError`, not `TypeError`, for an unhashable map key. It also does not allocate for a declared array length ([pull request 367](https://github.com/msgspec/msgspec/pull/367)).

## Checked without a change

| Subject | Result |
|---|---|
| SQLite | A connection reports WAL mode and `synchronous=FULL`, and a reader sees a running writer's log. Of 40 random bit flips, each was detected or left the entries and the vote sequence unchanged. |
| Rename | Models and site files are synced, renamed, and then their directory is synced. |
| `ssl` | On real sockets, a client without a certificate, TLS 1.2, plaintext and a server with another key are refused. No session ticket is issued. Any split into records and segments gives the same frames. |
| safetensors | Gaps, overlaps and wrong sizes are refused, as the library does. The header limit is 16 MiB instead of its 100 MB. `__metadata__` is skipped without validation, and never stored. |
| aiohttp | A proposal's body is limited to 1 MiB, and a request to 128 headers of 8,190 bytes. An update is streamed under its own limit, and is not decompressed. |

## SQLite after a failed write or `fsync`

`tests/storage/failing_disk.c` is preloaded into a real peer. It fails `pwrite` or `fsync` on the database and its log with `EIO`, and keeps a copy of what a power loss would leave. As on Linux, a failed `fsync` marks the dirty pages clean and leaves them readable. The study has two members, so every commit needs that peer's vote. The test compares the copy with the round that the peer reports and with the vote sequence that the other member has seen.

| Fault | Then | Before the fix |
|---|---|---|
| Write or `fsync` fails | The peer retries | Correct. No round commits during the fault, and the copy is complete afterwards. |
| Write fails | Killed and restarted | Correct |
| `fsync` fails | Killed and restarted | **The peer voted in rounds 2 and 3 and reported round 3. The copy held round 1.** |

The next process reads the failed transaction from the page cache and appends after it. Its own syncs succeed, but the log on the disk has a hole, and SQLite's recovery stops at the first invalid frame. The guess had been that only the failed transaction is at risk; in fact every later one was, until the next checkpoint.

Every start now runs `PRAGMA wal_checkpoint(RESTART)`, which copies the cached log into the database and syncs it. The next transaction then starts a new log. The other options were reasoned, not built:

- Stopping the peer at the first error makes the faulty case the usual one.
- `TRUNCATE` gives up the log's space, which a full disk may not return.
- `FULL` does not wait for readers, so the next transaction could still be appended after the hole.

With the fix, four seeded runs with 100 fault periods, 47 kills and 1,289 rounds found no vote or round missing from the copy. They used a model of the page cache, not a failing device, and no second process read the database during a fault.

## The native decoder under sanitizers

`merge/_delta.c` was built with GCC 12.2 and `-O1 -fsanitize=address,undefined -fno-sanitize-recover=all`. Each input had its own `malloc` block of the exact size, because a `bytes` object has a terminator that would hide a one-byte overrun.

One seeded run of 63 s encoded 50,000 arrays of 1 to 1,500 elements in all six formats. The 31,140 that became shorter decoded to the original bytes. It then decoded 500,000 truncated, extended, constant or mutated inputs, a fifth of them with a random exponent format. There was no report. 49,674 of them decoded to some array, so the caller's hash check is necessary. The run was not coverage-guided, and used only the function clone that this processor selects.

## The code added since 805bf59

A model that did not write it read the HTTP proxy and the sockets, the C module's use of the Python API, the streaming of audits, the new SQLite statements, the marker, and the callbacks for PyTorch, Lightning and Hugging Face. It found no mismatch that changes a result. [secure-aggregation-review.md](secure-aggregation-review.md) covers the cryptographic libraries.

The declared lower bounds had not been tested, nor the Python version of the container image:

| Environment | Tests | Result |
|---|---|---|
| Python 3.13, and each dependency at its lower bound, except aiohttp 3.10.11 and NumPy 2.1.0 | `peer`, `transport`, `merge`, `ledger`, `site`, `api`, `storage`, and those of the records and the masks | 789 passed |
| Lightning 2.4.0, Transformers 4.51.0, Accelerate 1.0.0 and PEFT 0.13.0, on PyTorch 2.13 | Those of the two callbacks | 33 passed |

## The code added since c56d586

A model that did not write it read the hand-over, the scratch, the vote on a difference, the masks and the trainer's lease. The sources were the man pages `unix(7)`, `tcp(7)`, `memfd_create(2)`, `madvise(2)` and `sync_file_range(2)`, the kernel's headers, and PyTorch's `DataLoader` worker.

### A peer on conda's Python stopped when a trainer connected

The code assumed that Python on Linux has `os.memfd_create`. It has it only if it was *built* against glibc 2.27 or later. conda-forge's 3.11.17 lacks it, with the `MFD_` and `F_SEAL_` constants, and so did builds that uv installs ([uv issue 15081](https://github.com/astral-sh/uv/issues/15081)). The first request for a channel raised `AttributeError` in a background task, which stops the peer.

| Option | Result |
|---|---|
| Use HTTP if `os` lacks the function | Not built. Every conda user would lose the faster download. |
| An unlinked file in `/dev/shm` | Not built. It cannot be sealed, so a truncation would kill the peer with SIGBUS. |
| **The C library's function through `ctypes`** | The same system calls as before. If the C library lacks it too, the trainer uses HTTP. |

The lesson is that a Python distribution is a dependency with its own lower bound. That build has the other optional names that the hand-over uses, such as `os.preadv`, `os.O_PATH`, `mmap.MAP_POPULATE` and `mmap.MADV_HUGEPAGE`.

### Checked without a change

| Subject | Result | How |
|---|---|---|
| Socket paths | `/proc/self/fd/N/` and a name of 37 bytes fit in `sun_path`. Connecting needs write permission on the socket, and the channel's ID authenticates the trainer. | Read; existing tests |
| Descriptors | The model's is read-only and not inheritable. The ring cannot shrink or grow. Every accepted update is read to its end, and a refusal closes the channel, so no block is left for the next update. | Read; existing tests |
| The spare model buffer | It is not reused while a slice, a view with another dtype, a `memoryview`, or a tensor from `from_numpy`, `frombuffer` or `from_dlpack` exists. It is reused afterwards. | Run |
| Forked `DataLoader` workers | With two persistent workers, the third round's weights were correct. The workers inherit the lease, so the peer noticed a killed trainer after 5.0 s, which is PyTorch's `MP_STATUS_CHECK_INTERVAL`. | Run |
| Scratch | A finalizer only appends to a deque, so it cannot deadlock inside the lock. Page touching and `MADV_DONTNEED` act under that lock, and only above every live extent. | Read |
| Difference files | The order is write, `fsync`, rename, directory `fsync`. The difference is removed only after the full file is durable. `sync_file_range` is never relied on for durability, and its error is not discarded when it waits. Two merges share a file name, but the first one's writes have ended before the second starts. | Read |
| Keystream | A payload is below 2^31 bytes, so the 32-bit block counter cannot wrap. The tile buffers have room for the unaligned start of the high lanes. | Read; existing comparison with OpenSSL |
| Mask reuse | Each submission and scale has a new random self seed, and a return to an earlier scale serves the earlier object. The pair masks repeat within a round, but only one list's self seeds are released. | Read |
| Keepalive | The options are seconds and a count, and apply once `SO_KEEPALIVE` is set. No connection was cut to observe the 100 s. | Read |
| aarch64 | Every x86 intrinsic and `cpuid.h` is behind `__x86_64__`, and no kernel computes with a plain `char`. | Read, not compiled |

| Environment | Tests | Result |
|---|---|---|
| Python 3.11.7, and setuptools and each required dependency exactly at its lower bound | Hand-over, lease, codecs, ring, keystream, scratch, model files, secure rounds | 367 passed, 1 skipped, 1 failed |
| Installed without a C compiler | Scratch, ranges, difference files, secure rounds | 21 passed |
| conda-forge's Python 3.11.17, with the fix | Hand-over, lease, difference files, secure rounds, scratch, marker, TLS | 72 passed, 1 failed |

Both failures were one race in a test, which listed the peer's descriptors before the peer had closed the one that it sent. The test now waits for a request first.

## Not fixed

- A forked child that outlives its trainer keeps the lease open, so rounds wait for that site until their deadline. Read, not reproduced.
- `poll` is not atomic over its descriptors. If `send_update` saw the response but not the acknowledgement that precedes it, that byte would stay in the channel. The next download then discards the channel, but a next update would free a slot too early. The thread would have to stall between two descriptors for as long as the peer needs to finish the update. It was not reproduced. A channel with unacknowledged blocks is now closed.
- A proxy's interim 1xx response to `CONNECT` is treated as a failure.
- A former member keeps the 128 MiB frame limit and the use of relays, so it can still consume memory and bandwidth.

## Duplication

A search for repeated runs of six lines found 13 pairs, all alike in shape only, such as field lists. The one real repetition was the tuple of msgspec's decoding errors, which is now `DECODE_ERRORS`. vulture found one unread attribute, `supports_groups`.

Reading the whole source found repetitions that are too short or too differently worded for that search. The client had its own readers for `peer.toml` and the token, its own chunk splitter and its own atomic write, which did not sync the directory. The cause was the import direction: the file helpers were in `site`, which the client may not import. They are now the top-level module `files`.
