# The backfill never started, or was blocked by a pruned model

Found by a model acting as tester of the data path and disks.

| Symptom | Cause | Fix |
|---|---|---|
| A new disk with room for all models never fetched them. | It needed free space for the maximum number of parallel downloads and three more models. | It needs the space of the running downloads and of the open round, as the disk forecast does. A finished study has no open round, and a repair has its file. |
| After a restart, no damaged model was repaired while rounds ran. | A download of a model that was pruned meanwhile never ended, and the next batch waited for it. | A download ends when its model is not needed or has no holder, and no worker waits for another. |

**Cost.** A backfill can now fill the disk up to the space that the open round needs. Not measured.

**Tests.** `tests/simulator/test_backfill.py`

The tester's script copies every site onto a new volume, so its setup now stalls until `confirm-disk` has run.
