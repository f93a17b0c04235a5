# A momentum without noise entered a private update

- **Found by** a model acting as tester of the clients, on a real peer.
- **Symptom:** a script took one plain step before `make_private`. The callback overwrote the weights, but the momentum then moved the committed model by 3,600 along one record's feature. The noise had a deviation of 5, and the ledger recorded an epsilon of 0.79.
- **Cause:** the callback verified the parameters and the gradients, but not the optimizer's state. A dry run and the checkpoint of a local baseline are further sources.
- **Fix:** verified steps mark the parameter groups, and a step after the training removes that mark. State without it is reset before the next verified step.
- **Rejected:** a reset at each start, which would lose the state of every resumed trainer.
- **Cost:** a private trainer that resumes a checkpoint of 0.5.0 loses its optimizer's state once.
- **Tests:** `tests/client/test_private_state.py`
