# A late site that a merge needed was never admitted

- **Found by:** a model acting as tester of [an earlier fix](bug-late-approvals-use-up-max-rounds.md), which caused it.
- **How it showed:** two founders of a study with `max_rounds` had ended their training. The only site with data approved late, started its agent, and stayed a learner.
- **Cause:** the admission got its own entry only if some trainer ran, and an agent starts none before the admission.
- **Fix:** it also gets one if ended, lost or refused trainers leave the members short of `min_updates`, and the late sites make up for that.
- **Limit:** a founder that has neither started nor ended its training still counts as about to start. The proposal's deferral reason names the command that admits the site.
- **Test:** `test_late_site_needs_no_running_trainer_if_the_members_have_ended_their_training`
