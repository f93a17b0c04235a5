# The steps for a withdrawn consent leave an affected model

- **Found by:** a model acting as tester of the results.
- **Symptom:** after all seven steps, every member held a paused study's newest model, which had the site's updates. The last audit listed no affected round.
- **Cause:** `keep_last=1` keeps the newest model, which is unaffected only after a revert. The audit read only predecessors, and the paused study had become a sibling.
- **Fix:** the audit reads every study at the site, follows initial models by their hashes too, and names the studies that it cannot check. It prints each study's deletion commands for that study's state. The narrowed policy keeps the other sites' base models unless one is affected.
- **Cost:** the audit opens every study's ledger, one at a time.
- **Affected base models:** the steps turned `keep_before_first_contribution` off, which also dropped the initial model, the base model of every founder. They now narrow twice. The first policy leaves only base models. The second has the `keep_every` that keeps the most of them and no affected one, so round 0 always stays. Steps export the rest. That costs one more entry.
- **Rejected:** pinning each base model with a pending revert. A site has only one such approval, and a majority of them would revert the study.
- **Open:** no `keep_every` keeps round 1 and drops round 3. That model survives only as an export, until `DropModels` of [format 6](format-6.md).
- **Test:** tests/cli/test_withdrawal_steps.py runs the printed commands on real peers. tests/cli/test_withdrawal.py had asserted that an affected successor is not listed.
