# A copy of a study's directory stopped that study

- **Found by** a model acting as tester of a site's studies.
- **Symptom.** With `studies/backup` beside `studies/tumor`, both failed after the peer's restart.
- **Cause.** The directories open in the order of their names. The copy registered the shared tokens before its runner noticed the wrong name, so the original was refused.
- **Fix.** A directory whose genesis has another name gets no endpoint, and a warning says to move it.
- **Test.** `test_copy_of_a_study_directory_does_not_stop_the_study`.
- **Cost.** The peer's start also reads each suspended study's genesis.
