# A study without a majority cannot be abandoned

- **Found by:** a model acting as tester of consortia.
- **Symptoms:** `study finish` answered `no_quorum` for good in two cases. Of three members, the consortium had removed one, and another had a new disk. Or a site consented during the stall: the abandonment needed its approval, and its peer refused to give that.
- **Causes:** the removed members and the lost disks were each compared with the majority, but never their sum. A joiner has only the genesis, whose founders were still a majority.
- **Fix:** once a member is removed, a disk that has lost its state counts as absent too. A participant without a quorum may also approve once another one has. The abandonment still needs every participant, and a returning quorum still turns each approval into one of the finish.
- **Tests:** `test_removed_members_and_lost_directories_add_up_to_a_lost_majority`, `test_joiner_whose_ledger_shows_no_lost_majority_can_approve_the_abandonment`.
- **Cost:** none measured. Such a joiner cannot be the first to approve.
