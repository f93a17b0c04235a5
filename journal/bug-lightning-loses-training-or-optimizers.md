# Lightning's finders discarded a round's training, and a rebuilt optimizer left the study's schedule

**Found by** a model acting as tester of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| After `setup_optimizers`, the sites' rates differed and a revert reset nothing | The callback read the optimizers and schedulers once | It connects new ones after that call, or at the next batch if the script assigned them. They are built with the script's own limits. |
| A finder in `on_train_epoch_start` returned the weights to the committed model | It continues from a checkpoint, and all checkpoints held the committed model | A finder's checkpoint has the local weights. |

A finder saves before it removes the Trainer's callbacks, so only the file's name identifies its checkpoint.

**Tests.** The tests of the rebuilt optimizer and of the finders in `tests/client/test_lightning.py`.

**Cost.** A finder is recognized by the name of its checkpoint, which another release of Lightning may change.
