# Untried leads in the clients and connectors

A model acting as tester of 0.5.0 left these. None is confirmed, and none has a test.

## Seen once

- `ModelCheckpoint(monitor=..., every_n_train_steps=4)` with `val_check_interval=4` paired 3 of 8 checkpoints with an earlier model's score, and did not save the final model. Lightning alone may lag in the same way.
- A site that had missed the last scores wrote a report right after its start, which said that no site had scored the model. Seconds later it was complete.
- A GAN differed from a simulated FedAvg by 0.047, while 21 other scripts matched it to 1.2e-7. Adam may amplify the rounding errors of the biases before BatchNorm.

## From reading the code

- A slow first step or a pause advances an attached schedule by time, even if all steps fit into the round.
- `on_merged_model` runs again for a round without a merge, so an average counts that model twice.
- A trainer that restarts while its update is pending trains its local tensors twice for that round.
- A long `evaluate_model` defers the script's SIGTERM handler.
- A repeated `model publish --local-tensors` of a tensor that the study trains has another hash after the next round.

That tester ran no DDP, sharded trainer, Opacus, HTTPS, full disk or GPU.
