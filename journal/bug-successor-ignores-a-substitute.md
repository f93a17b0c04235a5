# A successor refused a site that had never loaded its initial model

**Found by** a model acting as tester of the trainers' fixes.

**Symptoms.** A site's trainer was absent around the round from which a successor continued. The callback raised that the history lacks the local tensors, and offered only the undone or the untrained ones.

**Cause.** The history keeps the file of the next loaded model as a substitute, but only a revert looked for it.

**Fix.** A successor takes the predecessor's next file if that contains training, and none after the round. It still raises after a later revert, which may have replaced the tensors, because it cannot read the predecessor's entries.

**Test.** `test_successor_from_a_model_that_the_site_never_loaded_gets_its_tensors_or_raises`
