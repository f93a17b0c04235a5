# A site that the last round removed showed `removed` too early

- **Found by:** it was a known issue.
- **How it showed:** the site showed `removed` at its own commit, when the remaining members could know only their votes. Erasing its disk could then lose the study's last round.
- **Cause:** the [confirmation of a removal](removals-and-site-ids.md#the-confirmation-of-a-removal) skipped finished studies, because their members may all be stopped.
- **Fix:** that exception is deleted, with the manual's step that replaced it. A finished study keeps a leader, so its members send the same notices.
- **Cost:** a site that was offline at its removal stays `leaving` until it reaches a member again. So does one that the last round removed under 0.5.0.
- **Tests:** the last two of `tests/simulator/test_leaving_state.py`
