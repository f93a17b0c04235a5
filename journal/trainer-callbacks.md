# The training callbacks

Adapting MONAI, Lightning and Hugging Face scripts showed that the first callback assumed too much: that the whole
`state_dict` belongs to the study, that every gap between hooks is alike, and that the script knows when to stop.

## Pauses between hooks

A site that trained for 3 s and validated for 2 s missed 5 of 14 rounds of 4 s. The callback reserved the longest gap
of the current round only. Three predictors were run on a simulated clock: 100 rounds of 600 s, steps of 1 s, 10%
jitter. A cell gives the missed rounds, and then the merged steps per round.

| Predictor | 300 s pause every 450 steps | 200 s every 2,000 | 120 s at random, 1 step in 500 | 500 s of compilation, once |
|---|---|---|---|---|
| Longest gap of this round (before) | 100; 0 | 1; 500 | 8; 403 | 0; 593 |
| Longest gap ever | 1; 223 | 0; 365 | 0; 384 | 0; 67 |
| Periodic pauses before their next occurrence, others for 20 rounds (chosen) | 1; 298 | 0; 495 | 0; 391 | 0; 593 |

The obvious fix, the second row, misses as few rounds but lets one compilation cost 89% of all later training. In the
first column the old predictor locks in phase: each late submission starts the next round just before the same pause.
That assumes a whole interval after a miss, which is worse than on real peers. With random pauses the old predictor
merges 3% more steps, but loses 8 rounds. The chosen one costs 27 µs per hook with a full history. On two real peers the
3 s and 2 s site then missed 0 of 14 rounds.

The first test of it required a fixed share of used time, and failed for a 40 s pause every 100 steps. The predictor was
right: that period makes the pause fall on the deadline in every round. The test now requires that a round ends only
when the next gap does not fit.

## Tensors that are not the study's

`-inf` masks and fresh observers could have been allowed in the merge. That needs a rule for infinities in every merge
rule, distance and encoding, and weakens the check that keeps one diverged site from ruining the model. Per-channel
observers also change their shape in the first step, which no fixed schema allows. So they stay out of the model file.
The cost is that each site calibrates its own observers. At first all observers were omitted, which silently dropped
the calibration from a saved model; a calibrated observer is finite and has its final shape, so it is shared.

A study that already contains a loss's buffer cannot drop it. The site keeps its values and submits the committed ones.
Submitting its own would reveal its class balance. The same trick is refused for parameters, where it would dilute the
other sites' training.

A class name is not enough to recognize a loss: `NetworkWithLoss` would have made BatchNorm's statistics local. A name
counts only for a module without parameters. Class weights elsewhere cannot be recognized, so the first load warns about
every other buffer that it changes.

Frozen parameters are not local by default, although that would save LoRA users a pattern. A model file that lacks
tensors by mistake would then train on random frozen weights without an error.

### BatchNorm in a frozen backbone

Freezing a layer's parameters does not freeze its statistics. With the LoRA patterns they drifted at each site, and the
first version only warned. The table has the test accuracy that a site measures and that of the exported adapters on the
original backbone, for three seeds. The workload is the BatchNorm MLP of `benchmarks/fashion_mnist.py`, pretrained on
transposed images of half the contrast, with adapters of rank 8, four IID sites and 10 rounds of 20 steps in one process.

| Option | At a site | Exported |
|---|---|---|
| Let them drift, and warn | 78.2, 78.5, 77.4% | 63.8, 71.1, 69.9% |
| Train on batch statistics, and keep the stored ones | 61.1, 73.3, 69.7% | The same |
| **Hold the layer in evaluation mode** (kept) | 75.3, 76.0, 76.2% | The same |

A forward pre-hook sets the mode, because scripts call `train()` between the callback's hooks.

## Who ends the training

Lightning reads its limits in every iteration, so the callback raises them once the training reaches them, and restores
them afterward. Setting them to -1 would give modules that compute `current_epoch / max_epochs` a negative result.

Hugging Face's Trainer fixes its loop before `on_train_begin`. The first version set `args.max_steps` to 10^9 and rebuilt
the scheduler from the arguments. That replaced the schedule of an overridden `create_scheduler` by the linear one, and
wrote 10^9 into `training_args.bin`. The public hooks cannot separate the loop's bound from the scheduler's length, and
pass no Trainer. The callback now finds the Trainer on the call stack and overrides `set_initial_training_values`, so the
script's own code builds the scheduler. Its result has the step count last in Transformers 4.51 and 5.27.

A schedule of our own, such as `lr_schedule="cosine"`, would have discarded the script's warm-up and momentum cycle.
The script's scheduler is stepped by the study's progress instead. All three loops call `step()` themselves, and it must
do nothing. A replaced instance attribute would enter `state_dict` and break checkpoints, so the class is replaced.

FedProx is an optimizer hook, which serves all three loops. Lightning computes the gradients inside the step's closure,
and a fused optimizer gets them still scaled; the tests cover both against the closed form.

## Checkpoints

Replacing only the checkpoint's weights would pair a monitored score of local weights with a committed model. So the
frameworks validate the committed model too. Lightning skips `on_save_checkpoint` for `weights_only`, so the callback
replaces the strategy's `lightning_module_state_dict`.

## The manual's settings

`examples/pytorch_cnn.py` on three real peers, 8 rounds of at most 5 s, three alternating runs on a loaded machine. Idle
is the share of a trainer's time inside `on_batch_end`, over all nine trainers.

| Settings | Idle | Steps per second |
|---|---|---|
| 20 steps, rounds end at the deadline (before) | 97.1% to 97.7% | 4 |
| `max_steps_per_round = 200`, `close_early = true` | 18.5% to 35.2% | 128 to 155 |

## Training as the script does alone

Two trials with real scripts found over 20 faults, many of them silent. They had three causes: the callbacks changed
objects of the script, they relied on the order of callbacks, and they recognized incompatible code by class name. Every
change to a script's object is now an entry in one `ExitStack` (`torch/overrides.py`), and `tests/differential` compares
weights and rates bit for bit.

### Validation

| Option | Result |
|---|---|
| Swap in the committed model in the validation hooks (before) | Lightning calls start and end hooks in the same order, so a script's EMA callback restored the wrong weights in either order. A constant score drove `ReduceLROnPlateau` to 2e-9 in round 1. |
| Validate the local weights | Rejected without a prototype. Checkpoints and `load_best_model_at_end` would hold a model that no other site has, and a small site would still plateau on its own data within one round. |
| Postpone validation to the next merge, with no swap | Rejected without a prototype. Each `DataLoader` iteration draws a seed, so dropout would differ from the script alone. Lightning's early stopping, plateau scheduler and checkpoints read the stale score at the end of each epoch anyway. |
| **Swap outside all hooks (Lightning) or inside all hooks (Hugging Face), and count a score once per model** (kept) | The EMA script ends at the same loss in both orders as without its callback. The plateau script keeps its rate of 0.002 in all 6 rounds. |

Plateau schedulers still decide on each site's own data, so rates can differ between sites. Equal rates would need the
Trainer's monitored metric in the ledger. Refusing them would break scripts that train well.

### The length of a schedule

With `warmup_steps=100` and 3 epochs, a site of 300 samples had a schedule of 57 steps, and never left the warm-up. The
length is now the study's number of steps, and sites of 300 and 5,000 samples have the same rate in all 10 rounds.
It comes from the genesis: with the current settings, a trainer that restarted after `study set max_rounds` would have
built another warm-up than a running one. Adding those settings to the description of an entry was a mistake, because
audit bundles contain these descriptions and those of format 2 no longer verified. They are in the status instead.

A `LambdaLR` hides its length. A Lightning script that reads `estimated_stepping_batches` has the length that the
callback gave it. One that does not may have used `len(loader) * max_epochs` or a constant. Assuming either is wrong for
the other, so that case is refused, and `schedule_length` resolves it.

Most schedulers compute a rate from the previous one. To move backward after an extension, the callback repeats the
constructor's first step and replays the schedule. A snapshot of the initial state would not exist after resuming.

### Other holders of the weights

| Mechanism | Covers | Why not only this one |
|---|---|---|
| No parameter of the innermost optimizer belongs to the module | Master parameters, before the first step | Misses copies in the optimizer's state |
| Tensors of an optimizer within 30% of the weights move with each merge | Lookahead, master weights in the state | Sees only optimizers. Refusing these was rejected, because a harmless backup, as in SAM, looks the same. |
| The first step after a load returns to the replaced weights | Any other holder | Acts only after a step, and only on a return of more than two thirds |

The third cannot be a plain comparison of distances. L-BFGS on a convex loss returns to the site's optimum in one step,
and with one step per round, two sites with opposite gradients return exactly. So it samples the input and output of a
`torch.optim` step and judges only the code around it, and otherwise requires that the merge moved the weights by more
than four steps. The sampling takes 38 to 51 µs of CPU time per step for 40 parameters. Finding optimizers that the
script did not pass takes 0.13 s once, with `gc.get_objects`. A global step hook would miss wrappers that do not call
`Optimizer.__init__`.

Schedule-free optimizers are refused. Moving their second sequence would work, but the study would merge the weights
that they train on, and not those that they evaluate.

### Averages after a revert

An EMA that `on_merged_model` updates kept the undone rounds, with a warning. Without `on_revert`, the callback now restarts each `AveragedModel` of the process that has the module's tensor names and shapes. A script's own kind of average cannot be recognized, so it still gets the warning. Raising instead would stop every script that only saves checkpoints in that hook.

### SIGTERM

Raising from the signal handler ends a blocked request at once, but only inside a wait, so that a checkpoint in
`on_merged_model` is completed. The script's handler runs afterward. With two Lightning ranks, the first version hung
for over 20 s when both got the signal, and exited with 1 when only rank 0 did: Lightning's handler is itself a
broadcast. It now only sets its flag once all ranks know of the termination, and both cases exit with 0 in 4 s.
