# A finished study with several groups reported a wrong `quorum_margin`

**Found by** a model acting as tester of the rounds. With all eight members online, seven reported 0 instead of 3.

**Cause.** With several groups only a leader hears every member, and a finished study has none.

**Fix.** The status reports null there, because no peer knows the figure and no round needs it. `status --check` asks the members itself. There is no cost.

**Test.** `test_finished_study_with_several_groups_reports_no_margin`
