# Trainers kept the local tensors of dropped models

**Found by** a model acting as tester of `study drop`.

**Symptom.** Under the default retention, the peer told its trainer that every model was retained, also after `study drop`. The trainer then keeps the local tensors with which it scored the dropped models, which it had trained from them.

**Cause.** `/v1/tensor-catalog` omitted the list of retained models if the policy keeps everything. Only a policy used to drop models.

**Fix.** It omits the list only if every round is retained too.

**Test.** `test_catalog_omits_a_dropped_model_although_the_policy_keeps_everything` in `tests/api/test_site_history.py`.

**Cost.** A trainer deletes those files when it next trains, so a finished study keeps them. Step 6 of the procedure names them.
