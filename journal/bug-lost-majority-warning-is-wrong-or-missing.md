# `lost_majority` appeared in a healthy study, and was missing in a lost one

Found by models acting as testers of forks and of large studies.

**Symptoms.** The wiped founder of a grown study, at a new address, advised a successor study. With 34 of 65 disks wiped, only 3 to 10 peers showed the warning at a time.

**Causes.** The count used the members of the peer's own ledger, which may be the genesis. And with several groups only a candidate hears a majority.

**Fix.** A peer cannot know that its ledger is outdated, so the warning names the round whose members it counts, and gives `seeds` as the first remedy. It hides `model_lost`, which counts the same members. A candidate reports a lost majority in its status, and the receivers keep the warning until they have a quorum.

**Cost.** One flag in each status. With several groups, the warning stays until the peer has a quorum again.

**Test.** `test_every_member_of_several_groups_reports_a_lost_majority`.
