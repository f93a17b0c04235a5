# A trainer that was killed in the round that unfroze a local layer could not resume its checkpoint

**Found by** a model acting as tester of the clients. Every restart raised "frozen local tensor has other values than in the study".

**Cause.** After a site's first update, each local tensor that was not stored had to have the founder's values at the start.

**Fix.** One that is trainable at the start may differ, as in a site's first round. It is compared before the next update unless the training changes it, or at once if the study has finished. The site reports no score until then.

**Cost.** One model has no score of that site.

**Open.** A script that restarts with the layer frozen is still refused. Nothing was stored in that round, so its module and files are those of a site that has loaded a wrong backbone, which `on_train_begin` must refuse. Recording the first change would need a comparison and a write before each of the script's checkpoints, which the callback does not see.

**Test.** `test_checkpoint_of_the_round_that_unfreezes_a_layer_may_continue`.

**Open after the finish.** A model acting as tester of the callbacks showed that such a checkpoint is also refused, with the layer unfrozen, if the study has finished meanwhile. The final model needs the founder's values of that layer, of which the site has only a hash, so the module cannot hold that model. A restart without the checkpoint has them (`test_checkpoint_of_the_round_that_unfreezes_a_layer_may_restart_after_the_finish`).
