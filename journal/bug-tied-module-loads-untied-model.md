# A module with tied weights loaded an untied model, and dropped its output layer

**Found by** a model acting as tester of the callbacks: matrices at a relative distance of 0.77 were accepted. 0.3.0 refused them.

**Cause.** The tolerance for names that a lossy encoding rounds separately applied to every study.

**Fix.** For any difference, the callback needs a lossy round in the ledger, or a successor that was founded with a lossy encoding. `load_model` needs a `genesis_path` with a lossy encoding, because an exported file does not name its own. A first version accepted a distance below 5% anywhere, which is what separate fine-tuning leaves.

**No fix is possible** after a lossy round: rounding and separate training can leave the same two matrices, and the ledger does not record which sites tie them. A refusal stopped every tied module in such a study. The warning gives the distance.

**Cost.** A tied module refuses a `lossless` successor of a lossy study that has both names. Such a successor must be founded with the lossy encoding, and can change it afterward.

**Tests.** `test_distant_values_of_tied_tensors_need_a_lossy_study` and the one after it in `tests/client/test_torch_side_effects.py`.
