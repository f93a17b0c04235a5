# Ghost clipping did not clip a tied weight

- **Found by** a model acting as tester of the privacy fixes.
- **Symptom:** with `inputs @ layer.weight.T` beside the layer's own call, one record moved a committed model by 101 clipping norms, and the ledger recorded the epsilon of one.
- **Cause:** Opacus computes each row's norm from the calls of the layers, and then scales the row's whole gradient. The callback bounded only the sum, by the norm times 400 rows.
- **Fix:** a forward hook records each layer's call in the autograd nodes of its outputs. Before the backward pass, the callback refuses a path from the loss to a parameter that passes through no output of a call of its layer.
- **Replaced attempt:** it counted each parameter's edges against its layer's calls. A custom layer may use a parameter several times in one call, so that covered only PyTorch's own layers.
- **Cost:** one traversal of the graph for each physical batch with ghost clipping. A penalty on the weights in the loss is refused too; `weight_decay` replaces it.
- **Tests:** `test_ghost_clipping_refuses_a_second_use_of_a_weight` and `test_ghost_clipping_refuses_only_an_external_use_of_a_custom_layers_parameter` in tests/client/test_private_steps.py
