# A restart from a distributed checkpoint changed the training

**Found by** a model acting as tester of the connectors.

**Symptoms.** A restarted site used a sixteenth of the other site's learning rate. After a revert, each restart reset Adam's moments and ran `on_revert` again, or failed with a missing key. Lightning's `ModelParallelStrategy` could not resume beyond the script's `max_epochs` or `max_steps`.

**Cause.** The callback keeps its state in keys of the parameter groups. `torch.distributed.checkpoint` loads exactly the keys that the new optimizer has: it drops the others, and fails if the checkpoint lacks one. Lightning's strategy also calls `on_load_checkpoint` after `on_fit_start`.

**Fix.** `GroupRecords` writes the keys to the state directory at each `state_dict()`, under a fingerprint of the rates and of the first element of each state tensor, and restores them after a load. A step count alone would not identify a checkpoint, because it restarts at a revert. The first version recorded no checkpoint without keys, so one from before a revert could match a later one with equal samples. Each is now recorded, and the earlier revert counts. An optimizer without state has no revert key until its load or first step. The Lightning callback extends the limits in both hooks. Adding the keys to every new optimizer was rejected: earlier checkpoints would no longer load.

**Cost.** One small synchronous write per checkpoint, in a process that has imported `torch.distributed.checkpoint`. A site without a writable state directory keeps the former behavior, except that Lightning's rates are right.

**Test.** `test_restart_in_every_round_changes_no_rate_or_optimizer_state`
