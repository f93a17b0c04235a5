# A retraction deleted a model that was published again

Found by a model acting as tester of [the deletion of retracted models](bug-retracted-model-stays-on-disk.md), which caused it.

| Symptom | Cause | Fix |
|---|---|---|
| A model was retracted and published under a new name while one member paused for 0.3 s. The publisher confirmed a majority, and the model was lost with its disk. | The count included the paused member's last heartbeat. That member then applied the retraction. | A member counts only from the publication's position in the log on. |
| In 3 of 20 tries, a retraction during another site's publication of the same file left no copy at any site. | It deleted the upload before the command had named it. | An upload is pinned until its command returns. |

A publisher of release 0.5.0 still counts a member that lags. A held file is therefore deleted only after one failure timeout, and if it is still retracted then. Reading also showed that a file could be opened during its removal, and then count as held. Both now take the store's lock.

**Cost.** A running peer deletes the file one failure timeout later.

**Tests.** The last two of `tests/faults/test_retracted_models.py`
