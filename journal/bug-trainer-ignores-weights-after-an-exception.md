# Hugging Face: after Ctrl-C, the Trainer ignored the weights that the script loaded

**Found by** a model acting as tester of the clients: `predict` reported a loss of 0.0008 for weights with 0.311, as in 0.3.0.

**Cause.** The Trainer has no hook for an exception, so its methods went on swapping in the committed model.

**Fix.** An exception that leaves `train()` closes the callback and releases the Trainer, as with Lightning.

**Cost.** A later `callback.swarm.on_train_end()` no longer submits the interrupted round's steps.

**Open.** A callback from `add_callback` gets its first hook inside `train()`, too late to enclose it. Its `swarm.close()` therefore releases the Trainer, unless a Trainer's method is still running. Without that call the bug remains: by the next evaluation, the module may hold loaded weights or the interrupted training's.

**Test.** `test_trainer_uses_weights_that_are_loaded_after_an_exception` in `tests/client/test_transformers.py`.
