# Removed relays that kept running blocked a site that was approved before they left

- **Found by** a model acting as tester of the core.
- **Symptom:** with several groups, an approved joiner stayed `learner` at round 0 while the first two members with an address ran as `removed`. So did that site after its admission and a disk loss.
- **Cause:** the removed relays still had the approval, so they sent the site heartbeats, and it counted both as usable. Without a quorum, they served it no entry.
- **Fix:** a former member sends no heartbeat to a learner, unless its own readmission is approved or that learner leads. The site then dials the next members.
- **Cost:** the site waits one failure timeout for each two such relays.
- **Test:** `test_joiner_replaces_removed_relays_that_still_have_its_approval`
