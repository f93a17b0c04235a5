# `export` overwrote local tensors, and backups were misread

Found by models acting as testers of the operator's tools and of leads.

| Symptom | Cause | Fix |
|---|---|---|
| `--output` replaced the trained local tensors. | The list of protected files omitted them. | Any name `local-tensors-*` is refused, also behind a link and in another directory. |
| `--output LINK` replaced the link. | The rename used the unresolved path. | `open_atomically` resolves it. |
| `verify` passed on an empty or missing database. | That read as a ledger at round 0. | A directory without a voter state fails. |
| The commands failed on a read-only backup with `-wal` but no `-shm`. | SQLite must create the log's index. | The index is built in memory, in exclusive mode without locks. |
| `export` refused a difference whose entry the backup had only voted for. | It found models only through committed entries. | `export --model-hash`, which the error names. |
| With a database that lacked its last page, the commands found no entry. | SQLite refuses a file that is shorter than its header says. | After that error, the reader opens it with `writable_schema`, and uses the intact prefix. |
| Beside a running peer, `verify` listed models as missing that had just been pruned. | It compared an earlier ledger with later files. | It drops the rounds that the newest ledger no longer retains. |

`export --round` still refuses that round, so the tester's script, which expects it to work, still fails. A vote does not show that the round committed with this model, and exporting it under the round's number could be a wrong answer. No fix is possible: the backup has the same bytes if a majority then votes for this entry, and if the others never see the vote and commit another merge in a later ballot. `export` reads only the backup, so any model that it returns is wrong in one of the two executions.

**Cost.** No output may be named `local-tensors-*` or lie in a `local-tensor-history/`, and `verify` fails at a site whose peer has never run. If models are missing, it opens the ledger a second time. Not measured.

**Tests.** `tests/cli/test_records.py`, `tests/storage/test_read_only_backup.py`

A later tester saw that `local-tensor-history/` was not protected. It is now.
