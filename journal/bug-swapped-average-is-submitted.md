# Hugging Face: an average that a callback swapped in was merged, and replaced the training

**Found by** a model acting as tester of the callbacks: weights of 0.9, 1.8 and 2.7 were committed instead of 4, 8 and 12. 0.3.0 was not affected.

**Cause.** A step ends after all `on_step_end` hooks. After a swap it waited only for an evaluation, and a callback may swap back in `on_save` or `on_step_begin`. `on_save` also ran on the committed model, whose removal undid the swap back.

**Fix.** `SwapTracker` postpones the end of any step whose hooks change any sampled weight, since an average may cover one layer. The step ends once they are back, or else after the next `on_step_begin`. If that hook had added noise, the change was its removal, and the step ends before the next one. `on_save` runs on the module as it is while it may hold a swap. Two sequences that leave the training's weights unknown raise.

**Regressions.** A model acting as tester of this fix showed that a callback which copies the weights in `on_step_begin` undid half of each merge, which was loaded after that hook. A change that has stayed once now waits only for an evaluation, and the first defers a due update by one step. A swap that first occurred in the script's last step was submitted; see [the last step](bug-change-in-the-last-step-is-misjudged.md). Noise in `on_step_begin` after a permanent change, and a swap that is inverted with a rounding error, raised falsely; the distance from the training's weights now tells them apart.

A first version postponed a plain step only if most weights had changed, so it submitted a swap of one layer. That threshold is gone. The distance now covers only the values that the later hook has changed, because another callback's permanent change of other layers hid the restoration.

A model acting as tester of the clients showed that one permanent change made another callback's later swaps count as permanent. Changes are now recorded per callback.

**Cost.** Five reads per step, and two per callback of the script, of a sample with one value of each trainable parameter, and two broadcasts under DDP. Not measured. A callback that changes weights permanently makes that step's evaluation score the previous model. Its first change may show local weights to `on_save`, and add a step to its round.

**Open.** If the same callback makes a permanent change and later a swap, only `on_evaluate` may restore the weights. Waiting for each `on_step_begin` was tried, and caused the first regression above.

**Tests.** Those of swaps, noise and `on_save` in `tests/client/test_transformers.py`.
