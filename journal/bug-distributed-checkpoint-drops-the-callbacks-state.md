# A restart from a distributed checkpoint changed the training

**Found by** a model acting as tester of the connectors.

**Symptoms.** A restarted site used a sixteenth of the other site's learning rate. After a revert, each restart reset Adam's moments and ran `on_revert` again, or failed with a missing key. Lightning's `ModelParallelStrategy` could not resume beyond the script's `max_epochs` or `max_steps`.

**Cause.** The callback keeps its state in keys of the parameter groups. `torch.distributed.checkpoint` loads exactly the keys that the new optimizer has: it drops the others, and fails if the checkpoint lacks one. Lightning's strategy also calls `on_load_checkpoint` after `on_fit_start`.

**Fix.** The keys are in the checkpoint, and its metadata lists their paths. Importing `swarmledger.torch` wraps `DefaultLoadPlanner.set_up_planner`, which then requests exactly the saved keys of the callback, and the function that unflattens an optimizer's state. The Lightning callback extends the limits in both hooks.

**Replaced attempt.** Each `state_dict()` wrote the keys to a file in the state directory, under a fingerprint of the state. A site that lost the file, or could not write it, kept the bug. Adding the keys to every new optimizer was rejected, because earlier checkpoints would no longer load.

**Cost.** The import takes about 1 s longer, of which the first optimizer's construction paid all but 0.03 s anyway. The unflattening function is private to PyTorch. A load before the import, or with a planner of another base class, still drops the keys.

**Tests.** `test_restart_in_every_round_changes_no_rate_or_optimizer_state`, and `tests/client/test_optimizer_checkpoints.py`, which passed with PyTorch 2.4 and 2.13. Its real checkpoints replace two tests that deleted a key by hand.
