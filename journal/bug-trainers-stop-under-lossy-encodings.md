# A lossy encoding ended trainers with tied weights or a pruning mask

**Found by** a model acting as tester of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A study with both names of a tied matrix could not be loaded after round 1 | Each name is rounded separately, and the module required equal bits | All names get the first one's value, with one warning. Values that are further from each other than from zero are still refused. |
| A pruning mask raised "the training does not continue" | The mask removes the encoding's noise, which looks like a return to the replaced weights | Elements that are zero before the load and after the step are not compared. |

**Rejected.** Requiring equal bits in round 0 would refuse a successor of such a study. Requiring them under `lossless` would fail after a revert to a lossy model.

**Cost.** A module that ties two similar matrices which the other sites train separately gets a warning instead of an error.

**Tests.** The tests of tied tensors and of the pruning mask in `tests/client/test_torch_side_effects.py`.
