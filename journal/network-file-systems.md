# A data directory on a network file system

## Problem

Home directories in hospitals and on HPC clusters are often NFS, SMB, Lustre or GPFS. The peer accepted them silently. Its votes depend on SQLite's write-ahead log, and on `flock` to keep a second peer off the same directory.

## What the documentation says

These were read as quotations in other projects; no network file system was available for a trial.

| Source | Fact | Consequence |
|---|---|---|
| sqlite.org/wal.html | The log's index is shared memory, so all processes must be on one host, and the mode is unsupported on a network file system. | `log`, `export` or `verify` on a second host would use a different index than the peer. |
| sqlite.org/howtocorrupt.html | Locks are unreliable on some network file systems, NFS in particular. | Two writers can corrupt the database. |
| flock(2), nfs(5) | Linux emulates `flock` on NFS with a byte-range lock. The options `nolock` and `local_lock` keep locks on the client. | Two hosts can both hold `peer.lock`, and vote with one incarnation. |

## Options

| Option | Verdict |
|---|---|
| `locking_mode=EXCLUSIVE`, which needs no shared memory | The offline commands could no longer read beside a running peer, and two hosts remain possible. |
| A rollback journal instead of the log | It still depends on the locks, and costs more fsyncs per vote. |
| Accept mounts whose options look safe | A client sees neither the server's `async` export nor another client's options. |
| A warning | A corrupt ledger or a double vote is no matter for a warning. |
| **Refuse, by the type in the mount table** | Chosen. |

Only writers of `data/` are refused, so a backup on a share can still be verified and exported, and the keys and `peer.toml` may stay there. Two hosts that share those but have their own `data/` are a copied directory, which the incarnations handle.

The list names network types instead of allowing local ones, because an unknown local file system must keep working. [Shares of a virtual machine](bug-host-share-accepted-as-data-directory.md) are on it too.
