# `status --check` counted a disk that lacked the scores, or never returned

- **Found by** a model acting as tester of storage and scores. The paused study and the hung read were found by reading the code.
- **Symptom:** in a finished study with one read-only disk, no site warned, and the check permitted an erasure that would leave one copy of a score. With a frozen disk, it did not return.
- **Causes:** a finished study omitted `disk_stalled`. In every state, the check covered only entries and models. A member whose read hung answered `is_verifying` indefinitely.
- **Fix:** a finished study keeps that warning. The check stores this disk's unrecorded evaluations on as many members as the models need. A read counts as hung after 60 s plus 1 s per MB of the model.
- **Cost:** one more call to the members per 1,280 unrecorded evaluations. `--no-verify` makes none.
- **Tests:** the last three in `tests/simulator/test_model_handover.py`
