# Review of the native connections and kernels

A model that had not written them read `transport/csrc` and the new `merge/csrc`, with the integrity checks and the
masking around them. It found no memory error, data race or weaker authentication. Python's `ssl` still performs the
whole handshake, and the certificate's key is compared before the native thread gets the socket.

## Python builds

Each was installed from the git URL, and ran the tests of the transport and of `_batch`.

| Python | OpenSSL | Connections |
|---|---|---|
| Debian 3.11.2 | 3.0.19, shared | native |
| conda-forge 3.12, 3.13, 3.14 and 3.15 | 3.6.5, shared | native |
| 3.11.2 built with `_ssl` and OpenSSL linked statically | 3.0.19 | Python, with that reason |
| 3.13.0, installed without a compiler | 3.0.19, shared | Python, with that reason |

The extensions are optional, and their tests skip without them, so a build that broke would have passed CI. `.ci/run`
now requires them in each installation, and runs the demo once without a compiler.

## Sanitizers

| Run | ASan and UBSan | TSan |
|---|---|---|
| Mock clients with mutated lengths, truncations, resets and echoes, compared with a separate parser | 1,017 connections | 373 connections |
| The framing, TLS and replacement tests | 56 passed | 56 passed |
| 4 peers: `int8` with a killed leader, and secure aggregation | checks passed | checks passed |
| `tests/merge` and the range tests | 530 passed | not run |

No sanitizer reported anything. OpenSSL and Python themselves were not instrumented. `_native` crashes on import when it
is built with TSan, presumably in the resolvers of its CPU dispatch, so the TSan runs used its ordinary build.

## Considered and left

- A process that exits with open streams runs OpenSSL's cleanup beside the native thread. A peer closes its links first,
  and 60 exits during large transfers all had status 0.
- A forked child would share the epoll and stop descriptors. The launcher and the trainer pool fork before any
  connection exists, and a peer never forks.
- A payload is read after `send_frame` returns, so it must not change. Scratch space is reused only after its last view
  is released, and the stream holds one.
