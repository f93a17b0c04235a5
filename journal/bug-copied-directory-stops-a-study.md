# A copy inside `studies/` stops the real study

- **Status:** open. No fix was tried.
- **Found by:** a model acting as tester of the operator's tools.
- **Trigger:** `cp -a studies/tumor studies/backup-tumor`, and a restart. A name that sorts later is harmless.
- **Symptom:** `tumor` fails with "has a token of another study".
- **Cause:** `_update_runners` (api/supervisor.py) opens the endpoints in sorted order, before `_open_directory` compares the name.
- **Proposed fix:** compare the directory's name with its genesis before opening the endpoint.
- **Test:** `test_copy_of_a_study_directory_does_not_stop_the_study`, marked as an expected failure.
