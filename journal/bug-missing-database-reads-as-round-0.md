# A missing database read as a study at round 0

**Found by** models acting as testers of the operator's tools, as two leads.

**How it showed.** On a backup without `ledger.sqlite3`, `log` listed only round 0, `study show` printed the genesis settings, and `export` chose the initial model. A truncated database dropped the notice of a known fork.

**Cause.** Only `verify` checked for an empty database. The reader's fallback for a truncated file did not read the fork's evidence.

**Fix.** The reader reports an empty database as it reports a damaged one, so every command that handles damage handles this too. That includes `audit` and a successor's comparison of settings. The fallback reads the evidence. There is no cost.

**Tests.** `test_site_without_a_ledger_does_not_pass_for_a_study_at_round_0`, `test_truncated_database_keeps_the_notice_of_a_fork`
