# Local tensors, and the identity of a saved model

With the documented LoRA patterns, three sites reported an accuracy of 1.00 and the exported model had 0.00: each
process had frozen its own random pooler. `audit` also missed the files of `save_pretrained`, whose names differ from
`state_dict`'s. Both need knowledge that only the founder's module has, so `save_model` writes it as metadata, and the
genesis keeps it as `tensor_catalog`.

## Where the hashes are

| Option | Why not |
|---|---|
| Empty tensors in the model, with the hash in their names | It needs no new field, and an export would carry the hashes. But every `Client` script and strict `load_state_dict` would meet tensors that no module has. |
| One hash of the whole backbone | A refusal could not name the tensor. |
| **One SHA-256 per tensor in the genesis** (kept) | An export has no metadata, because its SHA-256 is the model hash, so `load_model` needs `genesis_path` to check it. |

For LoRA on all linear layers, `save_model` took 0.15 s for ViT-base and 0.23 s for BERT-base, hashes included, on a
loaded machine. The genesis has 92 and 102 KB. Site-specific values get no hash: two class weights are easy to guess.

A refusal alone would have turned the documented patterns from wrong into unusable, and would not protect the process
that loads the export. Transformers 5 marks each parameter that it loaded from the checkpoint. A frozen one without the
mark is written into the model file. The sites load it and submit it unchanged. With five different seeds the export
then scores 1.00, like the sites. The mark is private: without it, the hash refuses the site instead.

PEFT's unused copy of each of `modules_to_save` is random too. Hashing it would refuse every correct site.

A study of an earlier release has no hashes, and may run correctly on equal seeds, which a site cannot detect. There a
random frozen tensor gives a warning. In a new study it is refused.

## Trained local tensors

The first idea was to refuse a restart with a reset head. An unseeded initialization cannot be told from the script's
own checkpoint, though: both differ from every recorded hash. So the callback stores the tensors with each update and
always restores them, as it does the shared ones. A default directory in the home directory was rejected, because in a
container it is lost in exactly the restart that it is for.

## Pairing names

| Option | Result |
|---|---|
| Pair tensors by the hashes of their contents | Needs the stored model, which retention may have pruned. Accepts a file in which `query` and `key` are exchanged, since neither name is the study's. |
| Import Transformers in `audit` | The verifier would need the same version, and a model class. |
| **Pair by names and shapes alone, and let the model hash decide** (kept) | A wrong pairing can only refuse a right file, or accept the one file that has the same mistake. |

The catalog's aliases are exact. Without them, tensors of one dtype, shape and layer index are ranked by their common
words and initials. Sharded `save_pretrained` directories of ViT, DINOv2, ResNet-50, DistilGPT2, T5, BERT, Whisper,
Wav2Vec2, Swin and SegFormer were all recognized, both with the aliases and without.

Tensors that Transformers fuses or splits when it saves (Mixtral's experts, DINOv2's SwiGLU) are not paired. The error
names `save_original_format=False`.

The first version wrote metadata for every tied tensor. That broke the equality of `save_model`'s bytes with the
study's model for plain PyTorch modules, where the shape alone finds the other name.

## A missing file of trained local tensors

A site that had contributed and lacked its file first got a warning, and then submitted updates from a newly initialized head. After `member replace` and in a successor study it got no warning, because the key and the study ID are new. The callback now refuses all three cases. The operator copies the file, or creates an empty `.reset` file. An environment variable or an argument was rejected: it would stay set, and hide the next loss.

A file from an old backup silently discarded the later local training. The file now records its round, and is refused if a later round has merged an update of the site. An empty `.accept` file overrides that until the next update.

One case remains. A site that joined after the founding is not known to have contributed while its wiped peer still fetches the entries before a checkpoint.
