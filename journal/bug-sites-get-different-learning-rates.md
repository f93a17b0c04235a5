# Sites got different learning rates

**Found by** models acting as testers of the connectors and of the clients.

**Symptoms.** A late `max_rounds` drove a rate to 0. Without it, a small site never finished its warm-up. A loaded optimizer decayed twice, a second scheduler erased the first, and a checkpoint brought another study's length. Lightning's two limits, a late `max_steps_per_round`, and a function that read the raised `max_epochs` each gave the sites other rates.

**Cause.** The position and the length of a schedule depended on the process's past and on the site's size.

**Fix.** The length comes from the script's shared settings or the genesis alone. The position is a function of the round, also without `max_rounds`. Each process replays all schedulers of an optimizer from their initial state, after undoing what a Trainer's checkpoint loaded into them.

A model acting as tester of the clients then showed that a group from `add_param_group` decayed twice in a replay: it has no `initial_lr` to start from. Such a group now records its first rate and position under a key of its own, which the optimizer's checkpoint carries. The first version started a group without that key at the current position. A model acting as tester showed that a group which every site adds before the training then lost its decay at a restart, so such a group starts at position 0.

The same tester showed that a checkpoint before the step after `add_param_group` lacked the key, and that a copy of a group's options inherited it. A `state_dict` pre-hook now records it, and it names the group's index. The first attempt at that hook raised in every Hugging Face script: Accelerate's wrapper inherits the method, but skips the constructor that creates the hooks. The hook is now on the wrapped optimizers.

A checkpoint that was loaded after `on_train_begin` shifted the schedule permanently, as another model acting as tester showed. Each load of the optimizer or of a scheduler now causes a replay. A checkpoint of 0.3.0 has neither the position nor the first rate of an added group, so the changelog gives an upgrade step for it.

With the fixes reverted, the differential cases for `max_rounds` still passed: their site restarted before the change, and their schedules had no long warm-up. Further cases now restart after it, during a warm-up.

**Cost.** A length that depends on the site is now refused without `max_rounds` too. There, `OneCycleLR` counts as 1,000 steps unless `total_steps` is passed, since its own length usually follows from the data. Lightning's default of 1,000 epochs cannot be told from a script's own, which hid such a length, so it counts as a limit. Four existing tests changed with these rules.

**Tests.** `tests/client/test_learning_rates.py`, the schedule tests in `test_lightning.py` and `test_transformers.py`, and `tests/differential/test_study_changes.py`.
