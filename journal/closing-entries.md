# Entries after the finish

Item 1 of [the plan for format 6](format-6.md). [spec/closing-entries.md](../spec/closing-entries.md) has the rules. This file has the places where the plan was not followed.

| The plan | What was built | Why |
|---|---|---|
| Split `is_finished` in 45 files | It keeps the meaning "no more merges". About ten uses meant "no more entries", and read `is_closed`, `can_apply` or `PendingProposals.applicable`. | The other uses were right already. |
| A command `UpgradeFinishedStudy`, which a decision applies | An entry of format 5 applies the ordinary `SetFormatVersion`. | See below. |
| `study upgrade SITE_DIR` signs in each finished study | A finished study follows its consortium's format by itself. | It also covers the studies that finish later, and the sites that never run the command. The consortium's upgrade has stopped every outdated site, so nobody needs to be awaited. |
| `DropModels` names hashes | It names rounds. | A round takes 3 bytes instead of 34, an operator can read the proposal, and the audit prints ranges. |
| `status`, `export` and `log` use `final_round` | Only `/v1/rounds/latest`, `study show` and the folds do. | A closing entry is a round without a merge, which every view and trainer already handles. |
| `RecordFinish` gets a round | Its `decision_count` counts the decisions and entries since the finish. | That stays monotone in a consortium of format 5, without a new field. |
| The first closing entry omits its decisions on the wire | It does for members. The upgrade is refused above 96 MiB of decisions. | A new disk has no decisions to restore, and their own certificates are gone after the entry. |

## The upgrade

The plan feared an approval of `SetFormatVersion`, because 0.5.0 would ignore it while a new release acts on it. That is a divergence only if the new release changes its state. It does not: the signed commands are in the decisions anyway, so validation derives the approvals from them. That removed four things from the plan:

- a command that 0.5.0 cannot decode, and the leader's rule for holding it back;
- a format that changes inside a round, with the addition to `commands.pml`;
- a second way for the data directory to get its version;
- the loss of the way back at the first approval. It now ends with the entry, as in a running study.

`proposal list`, `approve`, `withdraw` and the wait for the members' releases work unchanged.

One thing had to be added. A finished study's leader stays until it fails, and one of 0.5.0 never proposes the entry. So the others stop following it once only the leader is missing.

## Wrong guesses

- The newest entry of a finished study was answered without a majority. The simulator's check of `/v1/rounds/latest` failed in 7 of 13 runs as soon as closing entries existed. Asking a majority would have broken every site that reads its results alone, so the answer is now the final round, which never changes.
- Any entry applies the retention policy, and `keep_best` decides a model one entry after its last merge. So an automatic upgrade would have pruned a model. A closing entry now applies only a changed policy.
- A replacement in one entry would keep the old key as a dead voter while the new key does not consent. The study removes first, as a running one does, and publishes the keys that may return.

## Cost

A finished study wakes for about 30 s after each change of the consortium's members if one of its own has ever left, and once for the consortium's upgrade. A removed key stays connected until the study has applied the removal, where format 5 cut it off at once. It can read the scores meanwhile, but no published or older model. A key that was removed before the upgrade [gets no later score](bug-closing-entry-reveals-later-results.md). In exchange, a study of two sites can replace one.
