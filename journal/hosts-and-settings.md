# Hosts and settings that failed silently or destructively

## SIGBUS on a full disk with 1 KiB blocks

A killed peer died of SIGBUS at its next start, inside `PRAGMA journal_mode`. SQLite truncates its `-shm` file, writes one byte in every 4,096 and maps it. With smaller blocks the file has holes, so the lack of space appears as a signal and the reserve is never released.

| Option | Result |
|---|---|
| `locking_mode=EXCLUSIVE`, or a rollback journal | No mapping, but `log` and `verify` could not read beside a running peer, or would block its votes. Not built. |
| Release the reserve while `statvfs` reports little space | Not built: with blocks reserved for root, a root process sees 0 available bytes and would release all of it. |
| Allocate and free 64 KiB before connecting, only where blocks are smaller than 4,096 bytes | Chosen. A failure is an ordinary ENOSPC, which releases one step of the reserve. |

Left: another process can take the space between the check and the mapping, and a transaction of more than 16 MB extends the index without a check. Both end in a crash, which loses nothing.

## Proxy credentials

Every dial sent the rejected password, so a directory would lock the account within a second. A backoff per address does not help, because a peer dials all members at once. Sending every `CONNECT` in turn would let one dead member delay the others by the handshake's timeout. So one request tests the credentials, the others wait for its answer for at most 2 s, and a rejection is repeated locally for one minute and then for an hour. A study of 10 members now sends 1 request in 30 s. A new password needs a restart anyway, which resets the delay.

## Settings in the wrong table, and successors

`[training]` accepts any key, so only the exact spelling of a setting was refused there, and only in study.toml. One check now serves the file and every proposal. It ignores case and separators, and accepts one added or missing letter. The same tolerance for retention keys would refuse `keep_last_n` (similarity 0.94), so those match without it.

For a successor, merging the members' later settings into study.toml automatically was rejected: the genesis would differ from the file that the founders read. Refusing every difference would break the common case of a higher `max_rounds`. `genesis` refuses only a value that undoes a `study set`, and weaker privacy, and prints all other differences.
