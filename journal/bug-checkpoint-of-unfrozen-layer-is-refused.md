# A trainer that was killed in the round that unfroze a local layer could not resume its checkpoint

**Found by** a model acting as tester of the clients. Every restart raised "frozen local tensor has other values than in the study".

**Cause.** After a site's first update, each local tensor that was not stored had to have the founder's values at the start.

**First fix.** One that is trainable at the start may differ, as in a site's first round. It is compared before the next update unless the training changes it, or at once if the study has finished. The site reports no score until then.

That still refused a script which restarts with the layer frozen. A model acting as tester of the callbacks showed the same for a study that has finished meanwhile. The committed model needs the founder's values of that layer, of which the site had only a hash.

**Second fix.** A hook writes a layer's committed values to the history directory at its first gradient, which precedes its first step and so every checkpoint of it. A restart that finds other values in that layer loads the file, compares the result with the genesis as before, and reports its score. The update that stores the layer deletes the file. Without a file, the first fix applies.

**Rejected.** Storing all frozen layers at the start was tried. It also covers the open case below, but keeps a permanent copy of every backbone, although few are ever changed, and a restart with a wrong backbone was overwritten instead of refused.

**Cost.** One `state_dict` and one hook per frozen local parameter in each round, and one synchronous write per layer that gets a gradient. A layer that gets gradients but no steps keeps its file. Not measured. The restart discards the layer's training of the interrupted round, as for every other tensor.

**Third fix.** No gradient precedes a direct write to a frozen layer. So each `on_batch_end` and `close` reads the version counters of the frozen parameters, and writes the layer of one whose values have changed.

**Open.** A checkpoint is still refused after a write that changes no counter, after a kill before the next hook, and if the disk had no room for the file. Only the rejected copy restores the first two (`test_checkpoint_of_a_directly_overwritten_layer_may_continue`).

**Tests.** `tests/client/test_initial_layers.py`, and the three `test_checkpoint_of_the_round_that_unfreezes_a_layer_*`.
