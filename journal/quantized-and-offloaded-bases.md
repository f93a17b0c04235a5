# Quantized and offloaded bases

LoRA failed on a base that was no set of dense tensors, because the callback copied and reloaded frozen entries of the `state_dict`. A two-layer Llama on a CPU showed these forms:

| Library | Entries of a layer |
|---|---|
| bitsandbytes 0.51 | Integer codes, and scales that `load_state_dict` does not accept. A forward pass casts the bias, and an evaluation changes the scales' dtype and shape. |
| torchao 0.18 | A wrapper subclass without storage |
| quanto 0.2.7, HQQ 0.2.8 | Several dense entries that are no parameters or buffers |
| `torch.ao` | A tuple of packed tensors. Loading requires all keys. |
| Accelerate 1.16 | Meta tensors, whose values a hook holds |

## Options

- Loading only the layers whose values change covers every library that leaves its state alone, and replaces a test of class names for `torch.ao`. It is not enough for bitsandbytes, whose own changes look like training and would be stored.
- So the entries of a layer with a frozen, quantized parameter are also never copied or stored.
- Ignoring such a base altogether would accept a wrong checkpoint. It is still compared with the genesis at the start: a quantized tensor by its codes, and an offloaded one by the values in its hook, so sites may offload different layers.

Quantizing and offloading also remove Transformers' mark of a loaded parameter, so those parameters counted as random. Only dense ones count now.

## Results

17 quantized or offloaded variants ran three rounds on a real peer, or their first round where noted below, in a plain loop and then restarted in Hugging Face's Trainer. Each refused another base. `tests/client/test_base_weights.py` keeps six cases. Three problems belong to the libraries:

- PEFT cannot train an adapter inside an offloaded layer: the backward pass fails.
- The Trainer's constructor fails after `accelerate.cpu_offload` or `disk_offload`, so those two ran only the loop. It accepts a `device_map`.
- On a CPU with AVX-512 BF16, each `state_dict()` after an evaluation unpacks a 4-bit layer of bitsandbytes inexactly. Three such cycles moved a loss of 4.8351 between 4.8338 and 4.8355. The callback calls `state_dict()` in every round.
