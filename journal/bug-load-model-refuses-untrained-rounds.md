# `load_model` refused the models that a site scored before its first local training

**Found by** a model acting as tester of the clients. With a local head that trains from round 3, rounds 0 to 2 raised "has no file for this model". 0.3.0 loaded them.

**Cause.** No history was written while no local tensor was stored.

**Fix.** A site with local tensors and a writable directory writes a file for each model, even without tensors. It has the hashes of the tensors that do not have the founder's values yet, such as a head from another seed, and `load_model` compares the module with those. A restart with other initial values before the first update replaces it.

**Cost.** One small file per retained model, and one request per round to prune them, also at a site whose local tensors stay frozen. A revert to such a model now reports the site's earlier score of it, instead of none.

**Test.** `test_load_model_accepts_the_model_before_the_first_local_training`.
