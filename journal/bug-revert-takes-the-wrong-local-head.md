# A revert or a successor took the wrong local head

**Found by** a model acting as tester of the connectors.

**Symptoms.** Under retention, a revert to a model that the site had missed restored its untrained head, and the site scored 0.31 instead of 0.92. A successor from the last round but one kept the head of the dropped round: 0.78 instead of 0.93.

**Cause.** Pruning deleted the file of the next model that the site had loaded, and the revert then took any older file. The successor accepted the training of `round + 1`, which was meant for a round that never merged.

**Fix.** Pruning keeps the next file after each retained model without one, for which `GET /v1/tensor-catalog` now has `retained_rounds`. A revert accepts a substitute, or the current tensors, only if no later round in effect has merged an update of the site, and raises otherwise. A successor undoes all training after its round. The site's file does not tell whether that round was merged, and the earlier head is right in both cases.

**Cost.** The successor of a stalled study now needs the copied history, as the manual always asked, or an `.accept` file. A revert to a missed model makes one request per missed round.

**Test.** `test_revert_to_a_model_that_the_site_never_loaded_gets_its_tensors_or_raises`, and the two tests of successors in the same file.
