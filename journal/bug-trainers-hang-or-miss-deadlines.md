# Trainers hung, or missed every deadline

**Found by** models acting as testers of the connectors and of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| Hugging Face spun at the end of a stream | Its epoch had 10^9 steps | An empty fetch ends the epoch |
| A checkpoint in `on_merged_model` deadlocked with DDP | Rank 0 alone reached a barrier | The waiting ranks join such calls |
| A raw optimizer never submitted | `global_step` stayed 0 | Step hooks count, and else the epoch |
| A wait began after SIGTERM, or outside the guard | Only a signal during some waits counted | It is recorded at any time, and the last update gets 5 s |
| A site with 400 MB of local tensors was never merged | Storing was not reserved | 1.5 times the longest of 8 rounds is |

The first round can still be late, because nothing has been measured by then.

**Cost.** The reserve for storing local tensors comes out of the training time, and a last update that needs more than 5 s after SIGTERM is lost. Not measured.

**Tests.** `tests/client/test_torch_side_effects.py`, `test_lightning.py` and `test_transformers.py`.
