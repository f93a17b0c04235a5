# Acknowledged approvals, withdrawals and scores are lost

**Found by** models acting as testers of the request history, forks, storage, secure aggregation and the client. Three cases were known limits.

**How it showed.** A withdrawal was acknowledged with one copy, and the study finished with it. A restored site signed over its own newer record, with a right or a wrong clock. A score was lost with nine of 65 disks, by replacing the disks of a finished study, and by a rollback. A site with a disk that was once replaced refused scores with a bare majority. A leader that had not heard of a revert pruned its model. A returning member served a withdrawn joiner. Concurrent evaluations exceeded 32 metrics.

**Cause.** Records were written to whoever answered, and read from one member. Their order came from the wall clock.

**Fix.** Writes and reads now intersect.
- A record is acknowledged once a majority of all members has stored it (`peer/record_quorum.py`).
- A disk that is not trusted reads all records from enough intact members before it signs, claims its incarnation, or counts as a holder (`peer/gossip.py`). In a finished study, `under_replicated` lasts until then.
- Storing a record raises the vote sequence, so the marker exposes a rollback that loses only records.
- A process signs only with sequence numbers whose reservation a majority has stored (`peer/own_records.py`). Reading a majority is not enough: a lost disk may have left a higher, unacknowledged record at a minority.
- A leader reads the approvals of the members that promised its ballot. An answer needs the leader's report, or the next entry, and awaits an entry that was proposed without the record if that affects it (`peer/approval_publication.py`). So a revert's model is pinned when it is acknowledged.
- A member serves learners only after it has read the approvals since it last gained a quorum.

**Rejected.** Voters could refuse an entry that ignores a withdrawal, but Paxos may then be bound to a value that no majority accepts.

**Cost.** A site without a majority gets 503, and so does one in a study whose disks are all unconfirmed while a member is away. Each approval or score takes calls to a majority plus up to 64 members, about 565 with 1,000 members, and two syncs at each of them. A process's first record takes two more such rounds of calls. These counts follow from the code; 1,000 peers were not measured. There, approve many joins with `all`, which is one record.

**Scripts whose setup is now invalid.** The slow pull proposes 24 values of one key, which now replace each other. The paused leader needs an answer before the round's commit, which now waits for that leader or its successor.

**Tests.** `tests/simulator/test_proposal_requests.py`, `test_score_copies.py` and `test_approvals.py`.
