# The restoration after `evaluate_model` undid other writes, and read whole data sets

- **Found by** a model acting as tester of the trainers' fixes, on a real peer.
- **Symptoms,** all new with the restoration of variables and objects outside the module:
  - `evaluate_model` kept its history of scores in the global dictionary in which `validation_step` collects. The history stayed empty.
  - A signal handler set a preemption flag in an object during the step. The flag was undone, so the script never stopped.
  - `train_dataloader` named a global list of 1,000 records with 512 tokens each. An evaluation of four batches took 1.9 s instead of 2 ms.
- **Cause:** the unit of restoration was a whole variable, every change during a step counted as the step's, and only the length of each container was limited.
- **Fix:** each key of a small dictionary is a unit. A handler runs inside its own record of changes, which are kept. Outside the module, only the levels of a container with up to 4,096 items together are read.
- **Rejected:** deferring the handlers until the step's end. A timeout's `SIGALRM` could no longer end the step, and a pool that the step forks would ignore `SIGTERM`.
- **Siblings:** outputs in a class attribute, or in a TorchMetrics object that is no submodule, still entered the next validation: it counted 16 batches instead of 4. Both are restored now.
- **Threads:** another thread's flag was undone too. During the evaluation, the `__setattr__` of the module's class and of each object's class records the assignments of threads that no step has started (`lightning/thread_writes.py`). Those stay.
- **Open:** a dictionary, list or `SimpleNamespace` is of an immutable class, and Python 3.11 can neither watch a dictionary nor trace a running thread. Another thread's write to one counts as the step's. Matching the names in the threads' bytecode was rejected without a trial, because it would keep outputs with the same name.
- **Cost:** the evaluation with the 1,000 records takes 0.04 s. One without such data takes 6 ms instead of 2.
- **Tests:** the last seven functions of `tests/client/test_validation_state.py`
