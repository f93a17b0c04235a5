# A score got another weight, value or site

**Found by** models acting as testers of secure aggregation, the connectors, the operator's tools and earlier leads.

| Symptom | Cause | Fix |
|---|---|---|
| After a reweighted secure round, the best model lost and was pruned. | The merge weight, with its factor, was the score's weight. | The weight is the trainer's count. |
| After a revert with FedBN, 0.990 became 0.423. | The next update's score replaced the target's. | A site's first update from a model counts. An evaluation still corrects it. |
| After a start from a checkpoint, a large site counted as 1 sample. | The peer signed a default weight. | The ledger resolves an unstated count from the site's updates. A site without any has the mean weight of the others. |
| After `member replace`, a site counted twice or not at all, and the CSV dropped a score. | A site was a key. | The keys of one name are one site, and the newer key's evaluation wins. |
| `log --best` listed the wrong sites as missing. | It took the members of the model's round. | It takes the current members. |

The fixes apply when scores are read, so they also correct the output for stored ledgers. The retention of entries of formats 2 and 3, and their audit bundles, still read the signed weights by key.

**A fault of the first fix.** A site's first update reweighted all of its earlier evaluations, so a tester made `log --best` name a model that had been pruned under the mean weight. It now reweights only the models of the last 20 merges, which are still open (`test_first_update_of_a_site_reweights_only_models_that_are_still_awaited` in `tests/ledger/test_keep_best.py`).

**Cost.** One more integer per stored report, and one replay of the ledger at the first start.

**Tests.** `tests/ledger/test_score_identity.py`.
