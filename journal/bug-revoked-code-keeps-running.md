# Revoked code keeps running, is merged, or comes back

**Found by** a model acting as tester of the agent.

| How it showed | Cause | Fix |
|---|---|---|
| `code revoke .` behind a linked `studies/` had no effect. | The site was taken to be `../..`. | The site must have this study as `studies/NAME`. The path, `PWD` and the resolved path are tried. The running peer must then report `revoked`. |
| On a new disk, it revoked the genesis's code. | It trusted a ledger of any age. | Without a current ledger it needs `--hash`, unless the site permits no other code. |
| An earlier version of a trusted author could not be revoked. | Only current and proposed code was known. | The ledger's earlier versions count, and any full hash. |
| The trainer ran on while its study had failed. | The agent read the decisions only while the whole peer was down. | It reads them in every step. `code revoke` also stops the runs itself, and waits for them. |
| A read error made the peer accept updates again. | Any error emptied the table of decisions. | Errors count per version, and `unreadable` forbids. |
| A worker with its own session and environment survived. | Nothing linked it to the run once its parent had ended. | The runner is a subreaper, and marks itself with a value of `RLIMIT_LOCKS` that every descendant inherits, in case it is killed. A list of the workers, written every 2 s, missed the newest ones. |
| An update that the peer had accepted before the revocation was merged. | Only a new submission was checked. | The peer withdraws its pending update when it reads the decision. A merge that has begun may still include it. |
| After the command had returned, the pending update of the same code in another study was merged, in 4 of 4 attempts. | Only the named study was notified. The others read the decision every 2 s. | The command notifies every study that is not suspended. |
| A restore undid revocations of code and tokens. | Both were rolled back with the directory. | A restore suspends them until `confirm-permissions`. |

The runner now also waits for the whole process group after SIGTERM. A trainer under `sh run.sh` had lost its 10 s, because the shell exits at once. Its test showed a second cause: the agent revoked the token before the SIGTERM arrived, so a trainer could fail with 401 first. Only forbidden code now loses its token before it has ended.

**Rejected.** Detecting a restore from `data/` alone: that suspends a site whose data disk was only replaced, and misses one whose `data/` is a link that the restore did not touch. Requiring `--hash` whenever the peer is stopped: a site with one version has no ambiguity.

**Cost.** A site that moves or is restored trains only after one more command. `code revoke` takes as long as the trainer's exit. Each request with a trainer's token reads one more small file.

**Tests.** `tests/agent/test_revocation.py` and `tests/training_code/test_permissions.py`.
