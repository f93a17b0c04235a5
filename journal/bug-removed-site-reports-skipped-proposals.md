# Approving all reports a valid proposal as skipped

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With a pending removal and a pending setting, `cluster approve --all` called the setting superseded. It was applied a round later.

**Cause.** The removed site computed its answer after the removal had discarded its approvals.

**Fix.** It answers `not_member` unless all of the proposals were applied.

**Cost.** None.

**Test.** `test_site_that_is_removed_while_it_approves_all_reports_no_skipped_proposal`.
