# A repeated round ended a trainer that refreshes its copy of the weights in `on_merged_model`

**Found by** a model acting as tester of the clients, by reading, and reproduced.

**Cause.** A repeated round reloads its model without that hook, which must count each model once. The copy then led back to the replaced weights, and the error advised what the script already did.

**Fix.** That check skips a reload of the same round's model. The copy descends from it, so no merge is lost; the update then contains the steps of both attempts.

**No bug:** `torch.manual_seed` in that hook is undone on purpose. The hook runs on rank 0 alone, and a seed for drawing samples would give each round the same dropout. The manual now says so.

**Test.** `tests/client/test_torch_side_effects.py::test_repeated_round_accepts_a_copy_that_the_merged_model_hook_refreshes`.

**Cost.** None.
