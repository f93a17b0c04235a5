# `load_model` refused PEFT's prompt-learning adapters

**Found by** a model acting as tester of the clients.

**Cause.** PEFT saves the prompt encoder's output as `prompt_embeddings`, which shares memory with no tensor of the module.

**Fix.** If the encoder is a bare embedding, as for prompt tuning and default prefix tuning, that name stands for its weight.

**Open.** P-tuning and `prefix_projection` stay refused, because the output does not determine the encoder's weights.

**Test.** `test_load_model_reads_a_prompt_adapter` in `tests/client/test_module_kinds.py`.
