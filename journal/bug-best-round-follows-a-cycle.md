# `log --best` named a beaten model, and `keep_best` pruned the best one

**Found by** models acting as testers of the operator's tools and of request histories.

**Symptom.** Two of five sites missed one deadline. `log --best` named a model with 0.732 over one with 0.860 on the same five sites, and `keep_best` had pruned both. `score_dropped` advised yet another round.

**Cause.** The comparison on common sites has cycles. `log --best` resolved them in the order of the rounds, and `keep_best` in the order in which the waits ended.

**Fix** (ledger format 4, `ledger/ranking.py`). A model *outranks* another if it wins on their common sites and also has the higher precedence: more sites, or as many and the better mean over its own sites. The precedence is a total order, so the relation has no cycle, and it depends on the two models alone. `keep_best` prunes only outranked models, and `log --best` chooses among those that no model outranks. They agree without sharing any state. `score_dropped` names a target only if it has compared the best one.

| Rejected | Why |
|---|---|
| The mean with estimates | It depends on neighboring rounds, and a late score of one model changes the rank of pruned ones. |
| A fit of model and site effects | It depends on all models, so a pruned one can become the best. |
| Only a superset of the sites displaces | Among 1,000 sites no set contains another, so nothing is pruned. |

**Cost.** Models that the scores cannot order stay: at most 10 of 400 in the test with 8 sites that each miss 15% of the rounds. `log --best` reads the scores twice if there are several. What format 3 ranked is displaced only by models after the upgrade.

**Tests.** `tests/ledger/test_keep_best.py`, `test_format_3_keep_best.py`, `tests/api/test_score_warning.py`.
