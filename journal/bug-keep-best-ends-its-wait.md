# `keep_best` pruned a model whose score was still due

**Found by** models acting as testers of storage and of request histories. Late scores and deep reverts were known limits.

**Symptom.** A site was 20 to 100 merges behind with its evaluations. Any change of `keep_best`, or one score of a newer model, pruned the awaited models, the best among them. A score 25 merges late, a correction one merge late, and a revert beyond `keep_last` also left `log --best` naming a pruned model.

**Cause.** The wait rested on each site's newest scored model, which a change of the policy erased. A fully scored model was decided at once, and a model was displaced by later ones that a revert could undo.

**Fix** (ledger format 4, `ledger/keep_best.py`).
- Every model is open for 20 merges, so corrections count. It stays open up to 100 while a member that lacks a score of it has recorded any score in the last 20. That state does not depend on the policy or on the order of the scores.
- A model is pruned only if, for each retained model that descends from it, one of that model's ancestors outranks it. So a revert to any retained model finds its best ancestor retained. Keeping the best `count` for each target would be unbounded: in a rising series each model is among the best two of its successor.

**What cannot be kept.** A score or a correction after the wait can make any model the best. Covering all of them means keeping all models, so every bounded disk has such a timeout. A score of a new `keep_best` metric is awaited by the model's age too: counting from the change would let no stalled study free its disk. `test_correction_after_the_timeout_finds_the_best_model_retained` is expected to fail.

**Cost.** `keep_best` holds at least 20 models (16 GB at 800 MB each), where a fully scored study held `keep_last`. A model that a reporting member skipped stays for 100 merges. With `keep_every`, more models stay for reverts: 0.1 per multiple with flat scores and 2 with rising ones, in 5,000 rounds of 10 sites that each miss 10%. Setting that policy on the rising ledger took 4.4 s once, and a later entry 1 ms.

**Tests.** `tests/ledger/test_keep_best.py`, whose last test draws missing, late and corrected scores, reverts, members and policies. The simulator runs with timeouts of 2 and 5 merges. Two tests in `tests/faults` expected pruning before the 20 merges, and now run 20 merges longer.

**A further attempt, for format 6.** `experiments/late_scores.py` runs 160 merges of 4 sites whose best model is near round 30, with 20 seeds. It counts the runs whose best model is pruned, and the most retained models.

| Rule | A site scores round 30 after an outage of 40 merges | A site corrects the best model's score then | A site stops for good |
|---|---|---|---|
| The timeouts alone | 2 lost, 43 models | 8 lost, 22 models | 23 models |
| Also keep the model after a site's newest scored one | 0 lost, 43 models | 8 lost, 22 models | 24 models |
| Keep every model that lacks a member's score | 0 lost, 61 models | 8 lost, 22 models | 132 models, and growing |

Format 6 has the second rule (`awaits_interrupted_scores`), for at most 20 models. Its test is `test_model_that_a_site_scores_after_a_long_outage_is_retained`. No rule helps with a correction: it may lower the retained winner below any pruned model, so only keeping every model covers it. Refusing such a score would hide the better model, and not save it.
