# Hugging Face: an average that a callback swapped in was merged, and replaced the training

**Found by** a model acting as tester of the callbacks: weights of 0.9, 1.8 and 2.7 were committed instead of 4, 8 and 12. 0.3.0 was not affected.

**Cause.** A step ends after all `on_step_end` hooks. After a swap it waited only for an evaluation, and a callback may swap back in `on_save` or `on_step_begin`. `on_save` also ran on the committed model, whose removal undid the swap back.

**Fix.** `SwapTracker` postpones the end of any step whose hooks change most sampled weights, or any before an evaluation or a checkpoint, since an average may cover one layer. The step ends once they are back, or else after the next `on_step_begin`. If that hook had added noise, the change was its removal, and the step ends before the next one. `on_save` runs on the module as it is while it may hold a swap. After the script's last step, a copy restores the weights if the callback is known to swap back in `on_step_begin`. Two sequences that leave the training's weights unknown raise.

**Regressions.** A model acting as tester of this fix showed that a callback which copies the weights in `on_step_begin` undid half of each merge, which was loaded after that hook. A change that has stayed once now waits only for an evaluation, and the first defers a due update by one step. A swap that first occurred in the script's last step was submitted; that step now ends at once, with a copy from before the hooks. Noise in `on_step_begin` after a permanent change, and a swap that is inverted with a rounding error, raised falsely; the distance from the training's weights now tells them apart.

**Cost.** Five reads per step of a sample with one value of each trainable parameter, two broadcasts under DDP, and a copy of the trainable parameters per step for a callback that swaps back in `on_step_begin`. Not measured. A callback that changes weights permanently makes that step's evaluation score the previous model. Its first change may show local weights to `on_save`, and is dropped if it is in the script's last step. Beside such a callback, a swap must be restored in `on_evaluate`.

**Tests.** Those of swaps, noise and `on_save` in `tests/client/test_transformers.py`.
