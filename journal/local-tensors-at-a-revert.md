# Local tensors at a revert

A revert restored the shared model and kept each site's local head, which the undone rounds had trained. The site then trained a pair that had never existed, and a diverged head survived the revert that was meant to remove it.

## Design

The history already has the local tensors with which the site scored each retained model, and a revert's target is retained. The callback loads that file before the model, and copies the replaced file to `.reverted-ROUND`. The file of local tensors records the last revert that it has followed, so a stopped trainer restores once, and a restart does not undo later training.

The history alone was not enough:

| Case | Solution |
|---|---|
| A tensor was first trained after the target. That is every revert to round 0, whose history file is empty. | `untrained.safetensors` gets a tensor's value before its first change. Storing all local tensors instead would copy a frozen backbone. |
| The site never loaded the target, because it joined later or was offline. | Each history file records the last round whose training it contains. The latest one outside the undone rounds is used. |
| A successor continues from an earlier round than that of the copied file. | The start treats it as a revert to the successor's initial model, whose hash the copied history has. The training for the following round was kept at first, which was wrong if that round had merged (bug-revert-takes-the-wrong-local-head.md). |
| The files are lost, or were written by 0.4.0, which kept no untrained values. | An error names the `.accept` and `.reset` files. |

The first version rewrote `untrained.safetensors` in every retry on a full disk, so a save needed two consecutive successful writes, and `test_trainer_waits_for_disk_space` never ended. A retry now skips the completed write.

## Guesses that became errors

| Indistinguishable cases | Now | Test |
|---|---|---|
| A file that was lost, or never written before 0.4.0 | A `.reset` file, once | `test_lost_file_of_an_earlier_study_is_noticed_although_the_founder_froze_its_tensors` |
| Tied tensors that were rounded, or trained, separately | `allow_differing_ties` replaces the search for a lossy round. | `test_tied_module_refuses_close_values_that_were_trained_separately` |
| A loss's trained parameter, or the founder's class weights | A pattern with or without `!` | `test_load_model_sets_a_frozen_loss_parameter_beside_trainable_ones` |
| A group's first learning rate, or a decayed one | Refused without the scheduler's position | `test_added_group_of_an_earlier_release_does_not_decay_twice` |

A sparse or quantized local tensor raises once it changes. The history no longer keeps 1 GiB free: waiting for that reserve would have stopped trainers with a small state directory, so it waits only if a write fails. For the same reason, a large frozen backbone without room for a copy is not refused at the start. Its hashes are compared when the committed state is requested, and only an overwritten tensor raises.
