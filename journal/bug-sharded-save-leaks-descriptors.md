# Each `save_model` of a sharded model leaked file descriptors

- **Found by** a model acting as tester of the trainers.
- **Symptom:** the trainer ended after about 200 calls.
- **Cause:** each call created a gloo group, whose sockets stay open until the exit. So did `load_model` and each read of the study's limits.
- **Fix:** these calls share one group for each default process group. A callback keeps its own.
- **Test:** `test_save_model_of_a_sharded_model_leaks_no_descriptors`
