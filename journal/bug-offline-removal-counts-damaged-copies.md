# The removal of an offline site counted damaged copies

- **Found by** the model that fixed [the removal's wait](bug-offline-removal-ignores-only-copy.md), by reading.
- **Symptom:** with three real peers, one stopped, and one bit of an old model flipped at both others, `member remove` answered `applied`, and `status` had no warning. Only the removed disk had the model.
- **Cause:** the leader counted the copies in the heartbeats. Besides, joiners do not wait for an unavailable model, and could be a majority of the next members by themselves.
- **Fix:** each peer reads its copies once it sees the approval, and a member surveys the others for those that it lacks, without the leavers. Its status then names that proposal. The leader needs a majority of the next members, and one current member.
- **Failed attempts:** none.
- **Cost:** every peer reads its entries and retained models for each approved removal or replacement, again after a restart, and an offline site's change waits for that. With 30 small models it took about 0.1 s. The status has one more field.
- **Limit:** a copy that is damaged after that read, while the change waits for another reason, still counts.
- **Tests:** `test_removal_of_an_offline_site_does_not_count_a_damaged_copy`, `test_member_without_a_model_does_not_rely_on_reported_copies_for_a_removal` and `test_majority_of_joiners_does_not_permit_the_removal_of_the_only_holder` in `tests/simulator/test_model_handover.py`. `test_new_key_waits_until_a_majority_holds_the_models` relied on the bug, and now damages the file after the removal.
