# Ledger format 6: the plan and its outcome

The plan below came from reading the code, before any measurement or model check. Most items were then built differently, and more simply. `ledger/formats/rules.py` lists the rules that exist.

| Item | Outcome |
|---|---|
| 1, and the upgrade of finished studies | Built without a new command: an entry after the finish applies the ordinary upgrade ([closing entries](closing-entries.md)). |
| 2 | Built. The upgrade's own entry is exempt, instead of waiting for a merge ([the bug](bug-changes-use-up-rounds.md)). |
| 3 | Only the approvals of a removal needed a rule ([the bug](bug-key-replacement-ends-removal-approvals.md)). The state has no site IDs, so the peers' checks of retractions and the recomputed scores stay. |
| 4 | Built ([study endings](study-endings.md)). |
| 5 | Fixed without a format ([the bug](bug-private-study-has-one-predecessor.md)). |
| 6 | Only the comparison of study names needed the format ([the bug](bug-names-follow-the-interpreter.md)). |
| 7 | See [the merges of format 6](format-6-merges.md). |
| 8 | Commands have their format's rules. A decision has no hash of the state: no known bug needs it, each decision would hash up to 4 MiB, and the next entry's checkpoint hash shows a divergence. In a finished study, that may be never. |
| 9 | Floats get [noise below their last bit](bug-float-total-reveals-a-small-value.md) instead of a `precision`. The keyed hash [was not built](bug-plain-ledgers-link-equal-updates.md). |

**Problem.** Those fixes kept format 5, so they changed nothing that `apply_entry` and `apply_decision` compute. The bugs below remain because their cause is such a rule. Each new format costs every consortium a `study upgrade`, and costs the code a set of rules that it keeps for good. So there is one new format, with only what a known bug needs.

## How a study gets it

| Study | Way |
|---|---|
| New | It has its consortium's format. |
| Running or paused, and the consortium | `study upgrade`, by an entry, as today. A format 5 study needs its own. |
| Finished | It refuses `study upgrade` today, because no entry follows the finish. It needs the command below. |

**`UpgradeFinishedStudy(format_version, excludes_outdated)`** is a new command type, and is each signer's approval. The decision that completes a majority sets the format, as it applies a change of the evaluators today. It follows the old rules, and the next position follows the new ones.

- 0.5.0 cannot decode a decision with that command. It would fall behind silently, without `upgrade_required`. So a leader orders the first such command only once every member's status reports format 6. With `excludes_outdated`, a majority's suffices. A member that the consortium has removed counts as excluded, because it may never run again.
- That first decision, not the one that completes the majority, ends a site's way back to 0.5.0. The data directory must get its new version in that transaction.
- Do not reuse an approval of `SetFormatVersion`. 0.5.0 would vote for it and ignore it, and no hash would show the divergence.
- `study upgrade SITE_DIR` should sign it in each finished study of the site, and resume the suspended ones. Otherwise a site with 100 folds needs 100 commands.

## The changes

### 1. Entries after the finish

**Bugs.**

- A key that the consortium has removed or replaced stays a voter of a finished study. The study loses its majority as sites leave or change keys, a new key never gets it, and "Replace a disk" counts the old key. The members now ignore such a key, but each by its own copy of the consortium's ledger.
- An open statistic waits forever for a removed site, and blocks the same statistic under a new name.
- Once its log of decisions is full, a finished study takes no more scores.
- No change drops single models, and retention cannot change after the finish. So after a withdrawn consent, a running study also drops unaffected models, and each site of a finished standalone study must delete files by hand.

**Rule.** The finish ends the merges, not the log. A *closing entry* has no updates and no revert, and repeats the model. It may remove or replace members, set `retention.*`, drop models by their hashes with the new change `DropModels`, apply an upgrade, or only end the round's decisions. It admits no new site, and changes no other setting. The state records `final_round`, which `status`, `export`, `log` and the trainers use instead of the last entry's round. `RecordFinish` may then replace `final_keys`, from a later round of the study.

The change of the members keeps its protocol and its check of the copies. Changing members in a decision was rejected, because it would be a second protocol for reconfiguration.

This is the largest item: 88 lines in 45 files mention `is_finished`. Each means either "no more merges" or "no more entries", so split the property first, on format 5.

**Finished studies:** all of it, after `UpgradeFinishedStudy`. The first closing entry must fit its limits although the log may be full, so it omits the decisions on the wire, as protocol 8 does.

### 2. `max_rounds` counts only merges

**Bug.** An entry without updates, such as that of `study resume`, a removal or the upgrade itself, uses up a round. A study can finish untrained.

**Rule.** An entry counts only if it has updates. `statistics_round_count` becomes the count of all other entries. Then delete `replica/late_admissions.py`, and the condition in `CommandLimits.may_end_round`.

The upgrade's own entry follows format 5, and counts. So it must wait for a merge if it would finish the study.

**Finished studies** stay finished, and continue in a successor.

### 3. Sites instead of keys and names

**Bugs.**

- After a key replacement, any member can retract the site's published model (`_check_publisher` compares keys).
- A new site with a former site's name inherits and then overwrites its scores of published models (`_add_scores` uses names).
- A key replacement withdraws the approvals of a pending removal of that site, because `RemoveMember.follows_consortium` is part of the proposal's ID.
- An admission has only `site_id` to name a replaced key. So `--site-id new` still joins two sites' scores, and a renamed founder of a successor gets a second privacy account in the ledger.

**Rule.** Publishers, scores of published models and removals name a site ID. A removal has one ID whatever its reason, and each approval records whether it is automatic. `AddMember` and the founders get `replaced_key`, which links privacy accounts and lineage, while `site_id` alone links scores.

**Finished studies:** the upgrade converts each stored key and name to the site that has it then. Scores that were already overwritten stay so in the state, and remain in the log.

### 4. The consortium records how a study's members change

**Bugs.**

- Sites that have left a study still count for `study invite`, and block it.
- A site that has withdrawn from a study recreates its directory, fails `verify` for good, and keeps the study's reserved disk space.
- A study that has lost its majority can be neither finished nor deleted, and fails `status --check` for good.
- A member that is offline during `study delete` keeps a short ledger, and cannot know that it is short.

**Rule.** `RecordDeparture` ends a consent. It needs the site's own signature, or that of a majority of the study's other participants. A study counts as abandoned once every remaining participant has signed `AbandonStudy`. `RecordFinish` gets the study's last round and hash. This replaces `AdmissionRequest`.

**Finished studies** need no upgrade of their own, because these are records of the consortium. After its upgrade, each member signs the departures and finishes that its studies' ledgers already prove.

### 5. A successor's model and privacy accounts have separate predecessors

**Bug.** After a private study has had a successor, a withdrawn consent needs the first study's model and the last one's accounts. `find_data_set_conflict` accepts only one predecessor, so the only way on is a new `data_set`, which renews every budget.

**Rule.** The genesis and `DataSetClaim` name the accounts' predecessor separately.

**Finished studies** are only read as predecessors. The consortium needs the upgrade.

### 6. Names without Unicode tables

**Bug.** `str.isprintable` and `casefold` follow the interpreter's Unicode version. A name with a recent character is valid under Python 3.12 and invalid under 3.11, so the members disagree for good. They are in `ledger/statistics.py`, `ledger/members.py` and `ledger/commands/studies.py`.

**Rule.** The ledger refuses fixed ranges of code points, and folds only ASCII case. The stricter checks apply to requests only.

The check of requests and a fixed table for format 5 need no new format, and should come first. **Finished studies** get the rule with their upgrade.

### 7. What a round merges and withholds

| Bug | Rule |
|---|---|
| A site refuses an update whose vector has a changing mask value of 1e20. | A vector gets two steps: one for the elements above 2^24 in the base model, and one for the others. Every member can derive that partition. |
| Only the leader applies the rule for shrunk tensors. | A header gets `shrunk_tensors`, and voters require the result. |
| An update at hundreds of median distances is merged at full weight ([the attempt](bug-distant-update-is-merged.md)). | A setting `max_influence` scales an update down to that multiple of the median `matrix_distance`. The limit grows with the site's sample count above the median one. A secure site must encode again, as after a new scale. |
| Trainers of 0.5.0 and later ones give a plateau scheduler different scores ([the cause](bug-missed-round-collapses-the-learning-rate.md)). | The format selects the pooled score. |
| A sum shows an embedding row that one site changes. | Optional, because most rare rows would stop training: the sites first sum only their row flags, and then send 0 for rows with fewer than *k* sites. That takes a second masked sum in each round. |

No format hides booleans or sign updates in one upload ([why](bug-open-limits-of-sums.md)).

**Finished studies** merge nothing.

### 8. The mechanism's own faults

- **A decision has no hash of the state.** Two releases that apply a command differently diverge without an error until the next entry, and in a finished study forever. Give each decision the hash of the state that it applies to, and refuse a mismatch. Hash incrementally, because the state can have 4 MiB of statistics.
- **Commands cannot depend on the format.** `CommandContext` has no `rules`. Once it has, `apply_entry` must give `end_round` the entry's format: it passes the next state, so an upgrade's own entry would follow the new rules. No rule reads that today.
- **A setting inside a table** such as `[retention]` would change the ID of every study with that table. Format 6 adds none.

A genesis and an audit bundle already have their study's format ([the fix](bug-next-release-writes-unreadable-files.md)).

### 9. Statistics and update hashes reveal less

**Bugs.** A float total's last digits can reveal a small site's value. A plain `update_hash` shows that a site sent one file to two studies.

**Rule.** A float array's definition has a `precision`, a power of two that its submitters choose. Each site rounds to it before it masks, so the total has no lower digits, and a lane needs 16 bytes instead of 263. A plain entry gets the keyed `update_hash` of secure ones. That alone does not unlink two studies, because the headers' distances and metrics are equal too ([measured](bug-plain-ledgers-link-equal-updates.md)). So a plain header also needs the keyed `manifest_hash`, and rounded distances and metrics.

Until then, peers and views work around two bugs of item 3: a peer does not sign another site's retraction, and the scores are recomputed from the log. Delete both for studies of format 6.

## Left out

| Candidate | Why |
|---|---|
| `ReserveSteps` with the steps of the site's other studies | It would make the epsilon recomputable, but would publish those studies, and the site's own peer already adds them up. |
| Consents by site ID, with a renewable incarnation | A new key now repeats its site's consents on format 5. Restores that stall a proposed study have an untried fix on format 5. |
| Keeping the format 5 studies of a site that `--exclude-outdated` has stopped | The studies follow the consortium's removals, so they must not run on an outdated ledger. |
| A deleted study's entries for a new disk, and a replaced key's repeated statistic | Neither is a rule of the ledger. |

## What to model-check

| Model | Addition | Property |
|---|---|---|
| `upgrades.pml` | A finished study, upgraded by decisions, with sites that go back | No old release stores or votes on a position after the first new command. Every directory without that command opens under it. Removing the wait for the statuses, or the directory's version, must fail. |
| `ledger.pml`, `consensus.pml` | Closing entries that change the members, beside decisions and new disks | One log, and no commit by a majority of former members. The model never changes after `final_round`. |
| `commands.pml` | A format change between two decisions of one round | Each command applies once, and under the same rules at every peer. |
| The simulator, not Spin | Items 2 to 4, with both releases and key replacements | The retained models keep a majority of copies, and a removed site never returns without a vote. |

## Order of work

Nobody may release between steps 2 and 7, because a released format never changes.

1. On format 5: split `is_finished`, add `rules` to `CommandContext` with the fix of `end_round`, and make the checks of names independent of Python.
2. Raise the format, and add the decisions' state hash, so that every later step's divergence fails a test. Extend `tests/consortium/test_previous_release.py` by the upgrade, with a site of 0.5.0 down.
3. Item 2, which is the smallest, and proves the path.
4. The models, then item 1 and `UpgradeFinishedStudy`. Test it on the finished study of `tests/storage/format-5-consortium`.
5. Items 3 and 4, in that order, because a departure names a site.
6. Items 5 to 7, which are independent of the others.
7. A full pass of the testers, and a stored consortium of format 6.
