# Sites got different learning rates

**Found by** models acting as testers of the connectors and of the clients.

**Symptoms.** A late `max_rounds` drove a rate to 0. Without it, a small site never finished its warm-up. A loaded optimizer decayed twice, a second scheduler erased the first, and a checkpoint brought another study's length. Lightning's two limits, a late `max_steps_per_round`, and a function that read the raised `max_epochs` each gave the sites other rates.

**Cause.** The position and the length of a schedule depended on the process's past and on the site's size.

**Fix.** The length comes from the script's shared settings or the genesis alone. The position is a function of the round, also without `max_rounds`. Each process replays all schedulers of an optimizer from their initial state, after undoing what a Trainer's checkpoint loaded into them.

A model acting as tester of the clients then showed that a group from `add_param_group` decayed twice in a replay: it has no `initial_lr` to start from. Such a group now records its first rate and position under a key of its own, which the optimizer's checkpoint carries. The first version started a group without that key at the current position. A model acting as tester showed that a group which every site adds before the training then lost its decay at a restart, so such a group starts at position 0.

Still open, from the same tester: a checkpoint that is saved before the step after `add_param_group` lacks the key. A `state_dict` pre-hook that recorded it passed the tester's script, but many existing tests then failed or hung. It was removed, and the cause was not examined.

**Cost.** A length that depends on the site is now refused without `max_rounds` too. There, `OneCycleLR` counts as 1,000 steps unless `total_steps` is passed, since its own length usually follows from the data. Lightning's default of 1,000 epochs cannot be told from a script's own, which hid such a length, so it counts as a limit. Four existing tests changed with these rules.

**Open.** A plateau scheduler follows the site's own validation. Driving it from the ledger's mean score would need that metric in `evaluate_model`, and scores that no longer change; late and corrected ones do. A replay of an attached scheduler on the same optimizer also undoes its reductions (a tester's lead, confirmed in a unit test; no fix was tried).

**Tests.** `tests/client/test_learning_rates.py`, the schedule tests in `test_lightning.py` and `test_transformers.py`, and `tests/differential/test_study_changes.py`.
