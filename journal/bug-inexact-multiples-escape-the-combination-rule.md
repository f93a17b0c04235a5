# Inexact multiples of a masked sum escaped the rule for combinations

**Found by** a model that read the fix of bug-three-sums-reveal-a-masked-update.md. A model acting as tester of privacy had reported two bugs there, but its report was lost, so these may be others.

**Symptom.** On real peers, four models from one base exposed the first site. Each word is a round, each digit a site's step, a dash an absent site, and a site's steps with other digits are about 1% apart.

| Rounds | Coefficients | Result |
|---|---|---|
| `00000 11100 20011 31111` | 1, -1, -1, 1 | Its deviations, to 14% |
| `1111111 -000--- ----000 0000000` | 0, -1, -1, 1 | Its update, to 3% |
| `-000000 -111000 -111--- 0000---` | -1, 1, -1, 1 | Its update, to 3% |

**Cause.** A sum of similar steps counted as a multiple of the earlier sum, and a multiple as adding no combination. But it adds its deviations, and its exact terms may be those of other sums.

**Fix.** A multiple skips the bound only if it is exact, or *k* of its sites deviate enough from *all* of their earlier steps. With only one other sum, a combination that includes the repeated sum keeps the deviations, so the bound then omits that sum. The first attempt lacked this exception, and refused the safe sum of bug-unequal-noise-stalls-second-revert.md. A similar update in another sum or group now also stops a sum's absent sites from counting. Each matrix has the same rule.

**Cost.** From the fourth sum of one base model, a replay in which most sites return to an earlier deviation is refused until the seeds change.

**Still open.** If the other sites' steps move along one line, as *u*, *u* + *d* and *u* + 2*d*, three sums leave one site's deviations.

**Failed attempt.** In a prototype, each site computed its sketch's least-squares distance from the affine span of its similar earlier ones, and declared a repeat below 0.2%. That passed the expected failure on real peers. But three sites, whose steps were all at least 1% from each earlier one, then merged nothing in six further rounds; the current code merges them at once. Four sites were merged one round later with other weights. The prototype was dropped because of that stall. A fix has to refuse this sum, since it is the sum itself that completes the combination, so with *k* sites it costs their progress.

**Tests.** `test_combination_with_inexact_multiples_exposes_no_site` and the three tests after it in `tests/peer/test_sum_combinations.py`.
