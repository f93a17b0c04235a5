# `approvals_needed` counted approvals of 0.3.0 that need a repetition

- **Found by** a model that checked a lead on bug-approving-all-reports-a-void-approval.md in the simulator.
- **Symptom:** among three members, a proposal that may have been overruled reported 1 or 0 needed approvals, although it needed 2. `missing_approvers` omitted the sites that had to repeat theirs.
- **Cause:** both fields counted the approvals of the unmarked proposal, but only its marked duplicate can be applied.
- **Fix:** they count those of the duplicate. `approvers` and `is_approved` still describe the old approvals, for whose repetition or withdrawal rounds may wait.
- **Cost:** none.
- **Test:** `test_needed_approvals_include_those_that_need_a_repetition`.
