# A published model had the buffers that updates keep local

- **Found by:** it was a known issue.
- **Cause:** a study that is founded from a plain `state_dict` contains a loss's class weights. The callback repeats the study's values in them, but `model publish` has no module, and sent the file's.
- **Invariant:** a tensor leaves the site only if `save_model`, which shares its selection with the callback, or the operator has classified the tensors. A local tensor that the study contains gets the study's values.
- **Cost:** a study without local tensors has no record either, so it needs `--all-tensors`.
- **Sibling:** the founder's record counted as a classification, so a site with further `local_tensors` sent those. Now only the file's own record or an option counts.
- **Test:** `test_local_buffers_of_a_plain_state_dict_are_not_published`, `test_publication_needs_the_publishers_own_list_of_local_tensors`

| Rejected, not built | Why |
|---|---|
| Send only the tensors that the study's rounds have changed | It needs two retained models, and fails silently if one site shares what another keeps. |
| The callback declares its local tensors to the peer | A baseline is often published before any training, and a new disk forgets the declaration, so the options would still be needed. |
