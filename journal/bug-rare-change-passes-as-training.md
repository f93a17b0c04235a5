# A rare change of a few weights was submitted as training

- **Symptom:** a script changed one weight between steps 5 and 6. The contract promises an error, but the update contained the change.
- **Cause:** most steps compared only a sample of the values, and a validation or a merge dropped the full comparison.
- **Fix:** the guard takes a full checksum after each step, load and `modify_model`, and compares it when the next step begins. Small tensors are copied instead of summed. A parameter that differs when a validation begins must not keep those values, so a swap of an EMA stays valid.
- **Cost:** `python -m benchmarks.step_check`, AdamW, one core of a loaded machine, one run each. It was not measured on a GPU, where each tensor above 8 KiB takes two reductions per step.

  | Model | Before | A sum of every tensor, extrapolated | Now |
  |---|---|---|---|
  | 50 million parameters | 0.09% | 5% | 4.6% |
  | Transformer | 0.14% | 5% | 2.3% |
  | Convolutional | 0.7% | 28% | 2.3% |
  | 500 tiny layers | 0.4% | 49% | 3.7% |
  | 10,000 tiny layers | 0.3% | 38% | 3.8% |
  | 2 tiny layers | 4.2% | 51% | 7.7% |

- **Open:** a change of a few values between a validation's first forward pass and the next step still passes. Forward passes may write, so telling the two apart takes a full checksum around each of them. That was rejected without a trial: it would read the model twice for each generated token, and for each layer that a script calls by itself.
- **Test:** `test_change_of_one_weight_between_two_steps_is_refused`
