# Two checks accepted more than their fixes needed

Found by a model acting as tester of the core, in a review of the changed checks. Neither hid a fault in the tests that were run.

| Check | It had come to accept | It now requires | Test |
|---|---|---|---|
| `checker/client.py` | A new `api.token` at any time, such as after a crash | A lost or restored disk | `tests/checker/test_client.py` |
| `harness/withholding.py` | A withheld tensor of any size whose steps are toward zero | At least 32 elements, and both signs in a matrix that is not clamped | `test_checker_refuses_to_withhold_a_tensor_that_cannot_be_shrunk` |
