# The vote of a deposed leader applies a withdrawn change

**Found by** a model acting as tester of the core.

**How it showed.** An isolated leader voted for an entry with a change. Its approvers withdrew, and got `withdrawn`. At the next change of the leader, the entry committed, and pruned models.

**Cause.** A request was answered once a majority had promised the current ballot and accepted nothing. That ends an earlier ballot, but a later phase 1 can still find its vote.

**Fix.** A voter records whether it has promised a lower ballot in the instance. A leader vouches for a request only if a majority has not, because then no earlier value exists. Otherwise a request makes it end the instance with an empty decision. Ballot numbers do not show this, because two candidates can choose the same one.

**Cost.** The first request after a change of the leader waits for one decision, or for the entry that is already proposed. The voter's state has one more field.

**Tests.** `tests/simulator/test_orphaned_votes.py`.
