# One voter's lost file stalled a round although another member held the model

Found by a model acting as tester of the manual's caveats.

**Symptom.** A voter lost the file of its vote, and the open round did not commit, although a restarted member had that file.

**Cause.** After a restart, a peer verified and announced only the newest model and that of its own vote. So the leader took the voted model for unobtainable, and phase 1 did not complete.

**Fix.** While phase 1 is open, the directive lists the models of the reported votes, and a member that has such a file verifies it.

**What remains.** If no online member has the file, the voter and the absent members may have committed it. Merging the round again could fork it, so it waits for them, with the new warning `undecidable_round`.

**Cost.** While phase 1 is open, the directive is longer by the voted models, and a member that has one reads it once. Not measured. The stall below is a further cost.

**Tests.** `test_model_of_a_vote_is_taken_from_a_restarted_member_that_did_not_vote` and `test_vote_without_a_model_is_reported_until_the_absent_member_returns`.

**A stall that 0.3.0 did not have.** Site a has voted and lost the model, b has no vote, and c has no vote and has rebooted. All are online, and the round waits for `confirm-disk` at c. The same three disks result if a and c committed the entry, it added two members, c was then rolled back with a reboot, and a lost the file. That is two of five members, inside the fault model, and a new merge would fork the round. `python spec/check.py --trace REPLACED_DISK_NEEDS_TRUSTED_HALF` shows a fork without this rule. So `test_round_is_merged_again_after_the_only_accepted_model_is_destroyed[3-1]` now asserts the stall, and the recovery after the command. `test_all_members_resume_after_a_lost_voted_model_and_a_reboot` is expected to fail. An exception for entries that keep the members was considered and not built: it would turn a rollback of c that is detected today into a silent fork, to save one command after two rare faults. The simulator's operators confirm disks only in this case and in the manual's "more than half".
