# Shipping and approving training code

## Problem

A study fixed its tensors, but each hospital got the script by mail, and nothing noticed two versions. Shipping code must not let other members run anything at a site.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Record | The setting `code`, with the command, the archive's SHA-256 and size, and the author's signature | A new kind of change: settings already apply at a round boundary, are in checkpoints, and have rules for contradictions. |
| What a site approves | A hash of the archive and the command, for the whole site | Per study: a sweep would need one approval per fold. The site approves each study separately anyway. |
| Where approvals are | Files beside the site's key, which the command writes | In the ledger, a majority could change them. Through the API, a trainer's `api.token` could approve, and a stopped peer could not revoke. |
| Trusted authors | A signature of the code hash, the consortium and the study's name | The proposer of the change: a checkpoint does not keep it, and `study set code.command=...` would inherit the trust. |
| Declaration | 8 bytes of the hash in each signed header, which every voter compares | All 32 bytes: the round's settings have them. Nothing: the site's signature would not cover the claim. |
| A trainer that a person starts | `SWARMLEDGER_CODE_HASH`, from a command that compares a directory with the archive | The client hashing its working directory: checkpoints and logs would change the hash during a run. |
| Format | Uncompressed PAX tar, sorted, with only paths, contents and executable bits | gzip and zip: their bytes depend on the zlib build. |
| Unpacking | One parser returns the files, and the listing, the difference and the unpacking use its result. | `tarfile.extractall` with a filter: it permits links inside the directory, and duplicate paths could differ from the reviewed ones. |

`code approve` without `--hash` could approve code that replaced the reviewed one a moment before. So `code show` records what it has shown, and `code approve` refuses another version. At first only unapproved code was recorded, and each decision deleted the record, so `code revoke` and `code approve` accepted a replacement between them. Now every review and approval is recorded, and nothing deletes it.

A revocation also makes the peer refuse updates, because no agent stops a trainer that a person has started.

## Shared files

The archive is the first *shared file*: any content whose SHA-256 and size the ledger names (`ledger/shared_files.py`). Its chunks pass through the models' scheduler, client, relays and pacer. `archive/download.py` itself could not be used, because it assumes the study's tensor layout.

- The ledger has no manifest. A holder computes one when it verifies its copy, and checks each read against it. A download checks its chunks against a holder's manifest, so it continues after a restart, and the SHA-256 decides at the end. The cost is one read of each file at every start.
- A status lists the files that its sender holds. A list of the missing ones would be shorter, but a peer that has not seen a proposal yet would then count as a holder.

| What | Waits until a majority holds the file |
|---|---|
| `code propose` | Its answer. With several groups it asks the leader, which hears every member. |
| A change of the code | The leader defers it. A majority's approvals are not enough, because approving downloads nothing. |
| The code of a genesis | A voter that lacks it does not vote for the first merge. Rounds without a merge go on, so a study that has lost the archive can still replace it or finish. |
| A change of the members | The leader defers it, unless no online member has the file. |
| A new disk | It does not vote while it can fetch a file that fewer than a majority hold. |

`study create` cannot wait for copies, because no other site has consented yet. Its archive is as durable as its initial model.

### A large file

With the archive's limit raised, three real peers copied a file of 600 MB from one to the other two, beside rounds of 1 s with a model of 16 kB. They shared two cores of an overloaded machine, and each variant ran once. Every round merged every update.

| Variant | Seconds | Peak memory of a peer |
|---|---|---|
| The model's chunk size, here 1 KiB, and one writeback per chunk | 36 | 233 MB |
| The same with one writeback per request | 38 | 231 MB |
| Chunks of 64 KiB (chosen) | 8.3 | 106 MB |

Files of gigabytes still need three things. The disk forecast and a consortium's reservations do not count shared files, `study delete` keeps them, and every start reads them whole. [published-models.md](published-models.md) adds a check of the free space and the deletion, for models.

## Wrong guesses

- `pathspec.GitIgnoreSpec` seemed to give Git's result when each entry of a directory walk is checked. A seeded comparison with `git ls-files` differed in 27 of 40 trees. The library applies a directory's pattern to everything below it, so `!*/` or `!/src` included files that Git ignores, which would have shipped data. A marker at the end of each pattern and path made 60 of 60 trees agree, but the library also lacks POSIX classes, so `[[:digit:]]*.csv` shipped data. `code/ignore_rules.py` replaces it: a pattern is evaluated as in Git, or is an error. Forty seeds of 100 random patterns each agreed with Git or were refused. Calling Git was rejected, because a site need not have it.
- A key file seemed to start with `-----BEGIN`, but `openssl pkcs12` writes a preamble. Any file with a PEM key anywhere, or that parses as a DER key, is now left out.
- `tarfile` ends silently at a damaged header after the first, so the parser requires that only zeros follow the last file.
