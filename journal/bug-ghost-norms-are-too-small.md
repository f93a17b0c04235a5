# Ghost clipping did not clip some layers

- **Found by** a model acting as tester of the clients, by comparing Opacus's norms with autograd's for 31 models, and then on a real peer.
- **Symptom:** in a batch of 40, one record moved the committed model by several clipping norms, and the ledger recorded the epsilon of one.

  | Layer | Clipping norms |
  |---|---|
  | A linear layer with a bias on sequences of 16, with Opacus 1.5.3 | 19 to 23 |
  | A custom layer whose second argument multiplies by 8 | 8 |
  | A forward hook that multiplies by 4 | 4 |
  | A convolution with `padding_mode="replicate"` on 2 by 2 pixels | 2 |

- **Cause:** ghost clipping scales the real gradient by a factor from Opacus's own per-sample norms. Those pad with zeros, repeat a custom layer with its first argument alone, and omit hooks. The callback bounded only the whole sum.
- **Fix:** `torch/private_layers.py` refuses these calls, and embeddings with `scale_grad_by_freq`, which mixes the records. Ghost clipping needs Opacus 1.5.4. The other modes clip the gradients that they add up, so they accept these layers.
- **Rejected:** comparing the sum of the per-sample gradients with the real gradient. That needs a tolerance for 16-bit types, so it would pass until the record arrives that it should have clipped.
- **Cost:** three hooks for each layer with ghost clipping. The forward passes of small ViT, BERT, Llama and LoRA models raise no refusal.
- **Siblings,** found by a second such tester: a global hook, a hook with `prepend=True`, a hook on a unit of FSDP, and a `forward` that is replaced on an instance all passed. The first record of the output now precedes every other hook, and FSDP's hook may only cast it. A replaced `forward` must return the values of its class's, which costs that layer a second forward pass. In a custom layer it must also be a bound method, because Opacus differentiates a copy of the layer. A container whose own parameters are frozen was refused wrongly, and is no longer checked.
- **Open:** a hook or a replaced `forward` that changes only a gradient. No fix was tried.
- **Tests:** `tests/client/test_private_layers.py`
