# A new key stayed a learner of a fold that had removed its site

- **Found by** a model acting as tester of the fixes for a consortium's members.
- **Symptom:** a site left one fold of a sweep, and later replaced its key. The warning `not_approved` never ended, so `status --check` blocked every disk replacement.
- **Cause:** a consent covers the whole sweep. The fold correctly ignored the new key, which could not tell that from a pending admission.
- **Fix:** the reply to `AdmissionRequest` has one state for each study. A learner that hears no member asks for it, and has the state `removed` until the members approve it.
- **Rejected:** repeating the consent only if every fold admits the key. The operator's own approval would then give the same learner.
- **Limit:** a member of release 0.5.0 does not answer the request.
- **Test:** `test_new_key_is_removed_in_the_fold_that_its_site_has_left` in `tests/consortium/test_former_members.py`
