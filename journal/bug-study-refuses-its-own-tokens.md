# A study refuses its own tokens until a restart

- **Status:** open. No fix was tried.
- **Found by:** a model acting as tester of the operator's tools.
- **Trigger:** the volume of `studies/` appears after the peer's start. Or a restored backup has a proposal that was later withdrawn and repeated under the same name.
- **Symptom:** the site lists the study as `ready` without a warning, but every request with the study's `api.token` gets 401.
- **Cause:** `StudyEndpoint` (api/listener.py) reads the tokens once for each runner, and the runner outlives the directory's content.
- **Proposed fix:** open the endpoint at each start of the study's peer, or replace the runner.
- **Test:** `test_study_accepts_its_token_after_its_volume_appears_late` and `test_study_accepts_its_token_after_the_restore_of_an_earlier_proposal`, both marked as expected failures.
