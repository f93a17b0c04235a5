# A new disk voted without a published model that it had no space for

- **Found by:** it was a known issue.
- **How it showed:** a model was on two of three members, and one of them replaced its disk. The new disk had no space for it, but voted, which tells the operators that the replacement is complete.
- **Cause:** the wait for copies skipped such files, so that full disks could not stop a study. Rebooted members pass the same wait, and may never have had space for the model.
- **Fix:** only a disk that has lost its state counts those files, as it does the models of the rounds. It votes once a majority has the file, or the model is retracted. A reboot waits as little as before.
- **Rejected, not built:** reserving space for published models. A disk that is too small then lacks models of the rounds instead.
- **Test:** `test_only_a_new_disk_waits_for_a_published_model_that_it_has_no_space_for` in `tests/simulator/test_handover_copies.py`
