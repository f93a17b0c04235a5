# Published models

## Problem

A paper compares the study's model with each site's local-only baseline, at every site. The ledger could score only the models of its rounds, so baselines travelled by mail, and their scores were in no audit.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transfer | A shared file, which a command names | The model store: retention, catch-up and the counts of copies all index models by round. |
| Content | Only the study's tensors, in the canonical form | Any file: a scorer could not load it into the study's module, and one command could fill every disk. |
| Scores | In the command state | The scoreboard: it is indexed by round and decides the retention, so a baseline could become the best model. |
| Acknowledgement | The command first, and then a majority's copies | The copies first: a peer fetches only files that the log names. If the only copy is lost between the two, the name stays, and publishing the same file again repairs it. |
| A full disk | A download needs room for the rounds' models too, and downloads run one at a time. | A reservation: nobody knows at the founding how many models will be published. Concurrent downloads would each count the same free space. |
| Freeing space | A retraction by the publisher | A proposal: the other members lose nothing that the publisher had to give them. |

A consortium's disk already reports its study's budget as free space, so the same check enforces `max_study_disk_bytes`.

## Costs and limits

- With 40 sites that each publish a model, every member stores 40 models, and reads them at each start.
- A site without space logs a warning and answers 507 to its scorer. The status has no warning for it.
- If a majority lacks the space, changes of the members wait until the model is retracted.
- A new disk does not vote while it can fetch a model that it sees at fewer than a majority. With several groups it hears only its neighbors, so it first downloads every published model.
