# A retracted model stayed on the members' disks

Found by a model acting as tester of the results.

**Symptom.** No member deleted a model that was retracted in a consortium's finished study, and `export --model-hash` still wrote it after 26 minutes. In any study, a peer that restarted soon after the retraction kept the file.

**Cause.** Only the pruning of unnamed files deleted it. That needs two passes, 600 s apart, in one process, and runs only while the peer holds some file. A finished study is suspended after 30 s, and a start loads only required files.

**Fix.** A peer that has caught up deletes the file of each retracted model once per retraction and once per start, unless another name requires it. A study is not suspended before that. Deleting it in every step would remove the upload that precedes a model's restoration. Each upgraded site also deletes the files that 0.5.0 has left.

**Cost.** Each start makes two `unlink` calls per retracted model. A model that is published again must be downloaded again.

**Tests.** `tests/faults/test_retracted_models.py`
