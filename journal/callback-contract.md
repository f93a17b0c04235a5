# One contract for the callbacks

**Problem.** The callbacks guessed why a module had changed, from stack frames and from the fraction of changed values. Each guess had a counterexample with an expected failure. The worst: a checkpoint that early stopping had restored was merged into every site's model.

**Decision.** Outside steps, forward passes and `modify_model`, shared tensors keep their checksum (`torch/model_guard.py`). Each rank checks [its own shards](sharded-trainers.md).

## Where a plain loop's step begins

| Option | Result |
|---|---|
| Hooks on each layer | Not built: they enter pickles, copies and TorchScript, and disable the fast path of `TransformerEncoderLayer`. |
| The optimizer's step | Not built: it follows the writes of forward passes and of SAM. |
| A global forward hook that exists only between steps | Chosen. |
| The first gradient | Added, for compiled functions and direct calls of `forward`. It compares only parameters. |

A finalizer first removed an abandoned callback's hook. It ran while Dynamo traced the hooks, which raised a `KeyError`. The hook now removes itself at its next call.

## Cost

`benchmarks/step_check.py`, one core of a loaded machine, one run, median of 9 steps. The percentages are for AdamW and SGD. They omit the calls of the forward and gradient hooks, and the full comparison once per round.

| Model | Tensors | A sample of every tensor | Large tensors and a subset of small ones |
|---|---|---|---|
| 50 million parameters | 24 | 0.04%, 0.11% | 0.04%, 0.09% |
| Transformer | 72 | 0.22%, 0.40% | 0.20%, 0.44% |
| 500 layers of 16 by 16 | 1,000 | 3.1%, 5.0% | 0.37%, 0.65% |
| 10,000 such layers | 20,000 | 2.5%, 3.5% | 0.24%, 0.48% |
| Convolutional, steps of about 20 ms | 56 | 1.0%, 1.7% | 1.5%, 1.9% |
| 2 layers, steps below 1 ms | 4 | 7%, 11% | 9%, 10% |

The expectation was 0.3 microseconds per tensor and checksum, and the measurement gave 1 or more, hence the subset. It always includes parameters that the round's first step has changed, because an arbitrary subset could hold only a frozen backbone. A fixed cost of up to about 0.4 ms remains, so steps below about 40 ms miss the target of 1%. `ContinuityCheck` no longer samples in every step; that gain was not measured.

### Cheaper samples, and full comparisons

After a step the caches are cold, and `torch.cat` and `torch.equal` took most of the check's time. The samples of CPU tensors are now NumPy views, which are joined into one `bytes`. `Tensor.numpy` would make the storage unresizable, so the views are made from the address. With SGD, one run each on a loaded machine:

| Convolutional network | Step | Check |
|---|---|---|
| Before | About 20 ms | 1.9% |
| Samples as bytes | 17.8 ms | 0.17 ms, 0.95% |
| And 8 instead of 16 small tensors per group | 13.1 ms | 0.11 ms, 0.86% |

Samples miss a change of a few values, such as a clamp after `on_batch_end`.

| Option | Result |
|---|---|
| A full checksum at each submission | Not built. A submission follows its step directly, so there is no earlier checksum to compare with. |
| **A full checksum after every step** | Built last. From the figures below, two passes cost 3 to 5% of a large model's step. |
| Version counters | Not built. They miss writes to `.data`, and cannot tell a change from a swap that was undone. |
| A full checksum after steps 1, 2, 4 and so on, and every 256th | 0.01 to 0.05% of the steps' time, and 0.25 to 0.5% with tiny layers. It finds a change that the loop repeats, usually at its first occurrence. |

Together, those checks cost 0.07 to 0.9% in the first five rows above, and 8% of a step of 0.2 ms. A single change of a few values still passed as training, so [every step now compares all values](bug-rare-change-passes-as-training.md).

## Choices inside the contract

- `modify_model` gets the training's weights also inside a validation. Otherwise, a clamp of the committed model would replace the round's training.
- A LightningModule's own batch hooks are part of the step, because EMA submodules are commonly updated there.
- A Hugging Face callback may swap an EMA in for an evaluation. The checksum shows which callback did, so only that one gets its weights back in `on_evaluate`.
- A buffer that is registered as None counts as existing, because caches are declared that way.

## Size

The goal was 900 lines fewer than the 7,165 of 0.4.0. The three callbacks have 8,620, so **it is missed by about 2,350 lines**.

The contract removed `weight_swaps.py` and `added_submodules.py` (496 lines) and the frameworks' inference. Its guard, tensor access and hooks take 700. Sharding and streaming added over 530, and local tensors at a revert, quantized bases and untrained tensors over 300.

A second search found almost nothing to delete. Outside code for several ranks, `tests/client` executes all but about 70 lines, most of them refusals of bad arguments, and `vulture` found one unused attribute. Merging the duplicates saved about 50 lines: retry loops, searches of the heap, broadcasts, and the lookup of parameters and rates. Moving the session, the pacing and the hooks out of `callback.py` took it from 580 to 450 lines, and added about 35 in all.

The rest implements documented behavior: 1,500 lines for local tensors, 900 for schedules, and 1,100 for the two frameworks. The first-step check stays, because the guard cannot see a restoration inside a step. Only ending some of that behavior would reach the goal.

## Replaced tests

| Former test | Now |
|---|---|
| `test_evaluation_mode_of_one_of_two_trainable_submodules_is_undone` | `test_evaluation_mode_of_a_submodule_raises_and_is_undone` |
| `test_restart_after_a_revert_restores_only_optimized_submodules`, `test_first_step_of_a_plain_loop_has_the_stored_submodule` | `test_tensor_that_is_created_after_on_train_begin_is_refused` |
| The `add_callback` cases of `test_trainer_uses_weights_that_are_loaded_after_an_exception` | `test_add_callback_is_refused` |
| The tests of inferred permanent changes | `test_change_of_another_callback_needs_modify_model` |

## Limits

- No check sees an average outside the module. So every revert without `on_revert` warns, now also if an `AveragedModel` was reset.
- A validation in training mode with gradients makes the same calls as the start of a step, until the next hook of the callback.
- Lightning sets its default of `max_epochs=1000` before any callback runs. The error names that value and `schedule_length`.

## Slurm's requeue signal

Lightning's handler saves a checkpoint collectively. During a wait, rank 0 forwarded that call to rank 1, whose own handler then made it again, so their collective operations no longer matched. Now only rank 0 handles the signal, in a wait or after a batch, and the other ranks join its call.
