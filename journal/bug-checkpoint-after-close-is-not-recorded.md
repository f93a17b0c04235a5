# A distributed checkpoint after SIGTERM resumed with the wrong rate

**Found by** a model acting as tester of the trainers' fixes.

**Symptoms.** A script that saved with `torch.distributed.checkpoint` after its loop had ended restarted with a rate 16 times below the other site's.

**Cause.** `close()`, which SIGTERM and `on_train_end` call, removed the hook that records the keys of the parameter groups.

**Fix.** The hook stays until another callback watches the optimizer. One record at `close()` would not do, because the loop may take further steps before it saves.

**Cost.** The optimizer keeps a hook and up to 256 small records.

**Test.** `test_checkpoint_of_a_closed_callback_resumes_with_its_state`
