# `load_model` silently kept the initial values of a local layer that the site had unfrozen

**Found by** a model acting as tester of the clients. The site scored a loss of 0.150, and the loaded module 0.891.

**Cause.** Without the site's file of local tensors, as on the host of a trainer's container, a layer that the founder had frozen passed the comparison with the genesis.

**Fix.** With the `genesis_path` of a site directory, a missing file raises, unless the checkpoint has the local tensors or `save_model` has recorded the founder's values in it.

**No fix is possible** in a study that was founded before 0.4.0, whose trainers [wrote no file if nothing was trained](bug-missing-local-tensors-are-accepted.md). It warns there.

**Cost.** A site without such a file, as one that only evaluates, must pass `keep_local_tensors=True`, which still compares the frozen tensors.

**Test.** `test_load_model_needs_the_site_file_although_the_founder_froze_all_local_tensors`.
