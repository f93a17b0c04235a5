# Four kinds of script that train alone crashed with the callback

**Found by** a model acting as tester of the clients. The first three ran with 0.3.0.

| Script | Cause | Fix |
|---|---|---|
| A submodule from `torch.jit.freeze` | `use_mode` read `training`, which it lacks. | Such a submodule has no mode to restore. |
| `def train(self)` without `mode` | Each load called `train(True)`. | No call if all layers are in training mode, and else `train()` or `eval()`. |
| A trainer in a thread that outlives the main thread | `hash_tensors` used an executor. | It then hashes in its own thread. |
| A local teacher from `quantize_dynamic` | `load_tensors` omitted its keys, which PyTorch's quantized layers require. | They load their own values. |

**Cost.** Each load packs the weights of such quantized layers again. Not measured.

**Tests.** `tests/client/test_unusual_modules.py`.
