# The manual's lines scored other weights than the published model's

**Found by** a model acting as tester of the clients.

**Symptoms.** With `torch.compile` or a PEFT adapter's names, no tensor was loaded, and the report gave a baseline of 0.53 the swarm's score of 1.0. With a local head, the baseline was scored with the head of the swarm's model: 0.35 instead of 0.90.

**Cause.** The manual passed the file's names to `load_state_dict(strict=False)`, which ignores every mismatch, and did not say which local tensors belong to a published model.

**Fix.** `load_published_model` matches names as `load_model` does, compares the frozen local tensors with the study's, and raises for trained ones unless it gets `keep_local_tensors`. The manual uses it. The report notes that such scores depend on each site's local tensors.

**Cost.** Scripts that copied the former lines must change: the package cannot see their `load_state_dict`.

**Test.** `test_published_model_is_loaded_whole_or_refused`
