# The limits on commands finished a paused study, and refused removals for good

- **Found by:** models acting as testers of the limits, the consensus and the results.
- **How it showed:**
  - 1,000 scores made a paused study commit a round, which was its last.
  - After 2,048 scores in a finished study, a site could neither remove an evaluator nor retract a model.
  - After 256 MiB of statistics, a finished study recorded no removal and no new disk.
  - Trainers that reserved each private step blocked after 1,000 decisions, and the round merged nothing.
- **Cause:** the limits counted every kind of command, and only an entry lifted them. A finished study has none, blocked trainers cause none, and an entry without a statistic counts toward `max_rounds`.
- **Fix:** `replica/command_limits.py` has the rules, for the leader and the signer. They count bytes, and the limit of 1,000 decisions is deleted. A full log refuses only commands that add data. The others have a budget per site, of which reservations get half, and claims have no limit. The leader ends a round for a full log only if that uses up none of `max_rounds`.
- **One batch per site:** a score that waits for the entry would block the same site's approval. So a batch never mixes the two kinds, and the waiting request fails with 429 once another can commit. Signing it again instead could apply it twice.
- **Rejected, not built:** letting `PrivacyRun` reserve ahead by itself, which spends budget on steps that a trainer may never take. `prefetch_steps` does that on request.
- **Cost:** an entry can be up to 32 MiB larger. A paused study with `max_rounds` and a full log refuses scores until its next round. The statistic that fills a finished study's log may get no total.
- **Tests:** `tests/simulator/test_command_limits.py`. `test_reboot_beyond_the_limit_of_decisions_is_recorded_in_a_paused_study` expected a round for the claims, and now expects none.
