# A momentum without noise entered a private update

- **Found by** a model acting as tester of the clients, on a real peer.
- **Symptom:** a script took one plain step before `make_private`. The callback overwrote the weights, but the momentum then moved the committed model by 3,600 along one record's feature. The noise had a deviation of 5, and the ledger recorded an epsilon of 0.79.
- **Cause:** the callback verified the parameters and the gradients, but not the optimizer's state. A dry run and the checkpoint of a local baseline are further sources.
- **Fix:** verified steps mark the parameter groups, and a step after the training removes that mark. State without it is reset before the next verified step.
- **Sibling,** found by a second such tester: the mark survived a warm-up in a new process that had loaded a verified checkpoint. A checkpoint's mark is now a CRC-32 sum of its state, which the next verified step compares. It omits sharded state, so with FSDP it detects only a changed `step`.
- **Open, with no fix possible:** local tensors that were trained on the records before `on_train_begin` make each row's gradient depend on the other records. The callback gets the same values and calls as for layers that were pretrained on public data.
- **Rejected:** a reset at each start, which would lose the state of every resumed trainer.
- **Cost:** a private trainer that resumes a checkpoint of 0.5.0 loses its optimizer's state once.
- **Tests:** `tests/client/test_private_state.py`
