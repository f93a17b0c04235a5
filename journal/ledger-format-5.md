# The plan of ledger format 5

## Problem

Release 0.5.0 changes the ledger for about fifteen reasons. Format 4 grew one fix at a time, and ended with version comparisons in 13 modules, none of which said which rule it selected. Each release so far also separated the upgraded peers from the others.

## Options

| Option | Result |
|---|---|
| One format per feature | Rejected. Each format needs its stored study and its replay rules forever, and only the last would be released. |
| New record types for format 5, with a converter for old entries | Rejected. Hashes and signatures cover the encoding, so the old types must stay, and every reader would handle two. |
| A complete copy of the rules per format | Rejected. Most rules are equal in all formats, and would exist five times. |
| One format, appended fields, and a table of named rules | Chosen |

None of the rejected options was built.

## Rules for a change

1. Format 5 stays open until 0.5.0 is released. Data of an unreleased commit gets no migration.
2. A record only gains trailing fields with defaults, and a setting has the default None or False. Old hashes then stay valid.
3. A changed rule gets a flag in `ledger/formats/rules.py`. Code that only old entries need is in `ledger/formats/`.
4. A request of one site is a command in a decision. It gets no replication of its own.
5. Whatever changes the members, the settings or the merge arithmetic takes effect in an entry, never inside a round.
6. The size of a record does not depend on the model. A larger payload is a file, and the record has its hash.
7. Every signature, mask and blinded hash covers the study ID, because one key will serve several studies.

Before any rule changed, release 0.4.0 ran the study in `tests/storage/format-4-study`. It has a revert, an added, a replaced and a removed member, secure aggregation turned on, off and on, an unrecorded correction, and a pending and a withdrawn approval.

## Where each feature goes

This is the plan, and not a list of what is built. The changelog has that.

| Feature | Record |
|---|---|
| Approvals, withdrawals, evaluations, addresses | Commands. The checkpoint has the open approvals and the sequence numbers. |
| Faulty members | A field of the entry |
| Permanent site IDs | A field of the admission |
| Untrained tensors, preprocessing fingerprint, code hash, an update's own encoding | Fields of the update header |
| Short-lived masking keys | Published by their site, recorded in the state |
| `max_rollback_count`, `min_ready_trainers`, `[code]`, `[privacy]` | Settings |
| `study upgrade` | A change. The leader then writes the state's format, and not the newest that it knows. The step from format 4 to 5 stays automatic, because no peer of 0.4.0 can be connected. |
| A consortium | A ledger whose genesis has a placeholder model. Creating and deleting a study are commands, and a site's consent has a fresh incarnation (many-studies.md). |
| Evaluators | A role in the admission. They are outside the member set, so no majority counts them. |
| Statistics, published models | A command with the hash of a file |
| Privacy spending | A command that is committed before the update is announced |
| Signing an update before its SHA-256 is known | A wire message only. The entry keeps the complete header. |
| Fewer signature checks at 1,000 members | No new record, unless a measurement shows that the entry's size matters |
