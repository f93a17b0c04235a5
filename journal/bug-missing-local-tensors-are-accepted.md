# A missing, misnamed or outdated file of local tensors was accepted

**Found by** models acting as testers of the caveats, the connectors, the clients and the operator's tools.

**Symptoms.** The trainer went on from a new or old head, without an error: on a new disk, after a key replacement under another name, in a successor, or if the script unfroze the head later.

**Causes.** A history that starts at a checkpoint reported "never merged". A copied file has the former key and study in its name. Only `requires_grad` at the start made a file necessary. A predecessor's file had no age.

**Fix.** `/v1/tensor-catalog` answers 503 until the history is complete, and the trainer waits for an answer that covers its model's round. Every trainer with `local_tensors` writes a file, even an empty one, so in a study founded with format 4 a missing file raises. In an older study it raises once a tensor changes. A key inherits the merged rounds of the one that it replaces, under any name. A file of another key or study raises and names the path. A predecessor's file must reach the round that the successor continues from.

A first version wrote the empty file only with `local_tensors`. A model acting as tester of the clients showed that a loss's weights which first changed after a restart then raised for a file that had never existed. Now a module with any local tensor gets the file.

In a study of format 3, a missing file also raises if the genesis lists a local parameter as trainable, whatever the restarted script freezes.

**Open, with no fix possible.** Release 0.3.0 wrote no file if nothing was trained. A site that trained a layer which the founder had frozen, lost its file and froze the layer again therefore has the ledger, disk and module of a site that never trained it. So has any such site in a study without a catalog. Requiring a file from the first entry of format 4 fails too, because peers are upgraded before their trainers. Refusing both sites would stop every upgraded LoRA study.

**Cost.** After a disk loss, a callback starts only once its peer has all entries. A site with only frozen tensors needs a `.reset` file after losing its empty one.

**Tests.** `tests/api/test_site_history.py`, and the tests of missing and copied files in `tests/client/test_trained_local_tensors.py`.
