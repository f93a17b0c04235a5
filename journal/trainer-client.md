# The trainer client

## Moving 800 MB

The client's time counts toward commit and adoption times. It uses `http.client`, which ignores proxy variables and
can read into a caller's buffer. Measured with 200 float32 tensors against a bare loopback server, four runs on a
shared machine:

| Step | Seconds |
|---|---|
| Download into one new buffer, no hash | 0.81 to 1.23 |
| SHA-256 alone | 0.51 to 0.67 |
| Download with SHA-256 on a second thread | 0.75 to 1.21 |
| Upload from views of the arrays | 0.33 to 0.61 |

Peak resident memory was 808 MiB for the 763 MiB model. The hash hides behind the transfer, so it is always checked.

A peer can refuse an upload before reading it. A plain `sendall` would then block or fail with a reset that hides the
refusal, so the upload waits for the socket to be writable or readable, and stops at the first response byte.

## Why a 3 GB download took 10.3 s

`benchmarks.operations` showed 0.88 s for 800 MB and 10.3 s for 3 GB, three times as long per byte. The size is not the cause. On the virtual machine that ran it, the first write to memory that has been free for some seconds is 10 to 45 times slower than to memory that was just freed. That fits the kernel's free page reporting, which returns such memory to the host.

`Client.get_model` was timed against three idle peers, three times in each condition, on a machine under other load. Every run is listed.

| Seconds | 800 MB | 3 GB |
|---|---|---|
| Download after at least 8 s of idling | 3.24, 3.80, 3.54 | 10.5, 11.6, 10.9 |
| The same download directly afterwards | 1.03, 1.22, 1.42 | 4.57, 7.90, 7.07 |
| Download into a buffer that was written before | 1.24, 1.17, 1.31 | 3.52, 5.73, 5.77 |
| No product code: one write per page of a new array, after 8 s of idling | 2.39, 3.26, 3.74 | 8.33, 4.39, 3.99 |
| The same directly after freeing an array | 0.10, 0.12, 0.08 | 0.20, 0.19, 0.38 |

In the same condition, the time per byte is about equal: 4.4 and 3.6 s/GB after idling, 1.6 and 1.9 s/GB into a written buffer (medians). The difference between the conditions is the client's system time, 6.9 to 10.3 s against about 1 s at 3 GB. It takes about 1,700 page faults, so huge pages are in use. The benchmark's 800 MB figure matches the fast condition and its 3 GB figure the slow one. Probably the peers' start-up leaves enough recently freed memory for the smaller model only; that was not measured. In the first 20 s the peers also prepare their own memory, and a download took 4.1 and 16.4 s.

The client is unchanged. It could keep one buffer for all rounds, but the arrays of a task belong to the caller and are needed for a resubmission, so that would overwrite weights or cost a second model of memory.

## Resubmitting after a peer restart

Peers do not persist updates, so the client must keep one until its round commits. The options were:

1. `submit` blocks until the commit. It is simple, but one thread can then no longer drive several sites, and a trainer
   cannot use the wait.
2. `submit` copies the weights. That costs one more model of memory in every round, for a rare event.
3. The task references the caller's arrays, and `iter_tasks` resubmits them. A trainer that reuses the arrays would
   then submit something else under the same round.

The client does 3, and before resubmitting compares the arrays' SHA-256 with the update hash that the peer returned.
A fault-free round pays nothing, and changed arrays cost one round and never produce a wrong update.

The trainer pool cannot keep 1,000 updates (20 GB). `poll_task` therefore has no state: it asks the peer whether it has
an update, and a site whose update was lost is trained again.

## Distributed PyTorch

Rank 0 may wait hours for a round, which is longer than the timeout of the job's process group. The callback creates
its own gloo group with a long timeout. After a non-finite update it trains the same round again and does not wait for
the next one, because a round that needs this site for `min_updates` would never close.
