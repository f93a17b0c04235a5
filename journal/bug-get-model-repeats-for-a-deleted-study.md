# `get_model()` repeated its request for a deleted study

- **Found by** a model acting as tester of the client.
- **Symptom.** The call sent requests without a pause until its timeout.
- **Cause.** Every `pruned` counted as a race with retention, and a deleted study answers that to every request.
- **Fix.** The client repeats the request only while the pruned round changes.
- **Test.** `test_get_model_does_not_repeat_its_request_for_a_deleted_model`.
