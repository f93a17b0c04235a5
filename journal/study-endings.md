# What a consortium records about its studies' members

**Problem.** A consortium's ledger knew who had consented to a study, and nothing of the study's own removals or of its lost majority. Models acting as testers found four results:

| Symptom | Test |
|---|---|
| Removed sites still counted for `study invite`, and blocked it. | `test_remaining_members_invite_a_site_after_half_of_the_study_has_left` |
| A removed site recreated its directory, and failed `verify` for good. | `test_site_passes_verify_without_the_directory_of_a_study_that_it_has_left` |
| A study without a majority could be neither finished nor deleted. | `test_remaining_site_finishes_exports_and_deletes_a_study_without_a_majority` |
| A study never started if most approvers were restored before its founding. | `test_study_commits_after_its_approvers_were_restored_in_turn_before_the_founding` |

Each fix is a command of format 6 that only the consortium's ledger has. An upgrade converts nothing: each member reports what its studies' ledgers show afterward. The options below were compared by reasoning, and only the chosen ones were built.

## Removals

| Option | Result |
|---|---|
| The plan: `RecordDeparture` ends a consent, signed by the site or by a majority of the others | A consent covers a sweep, whose studies remove separately. `member add STUDY_DIR` would need a new consent. The study has already voted, so a second majority adds only a way to stall. |
| Chosen: one member reports the excluded keys with its position in the study's ledger | The later position wins, so a restored member cannot undo a report, and a readmission needs no command of its own. `RecordFinish` trusts one member in the same way. |

`AdmissionRequest` stays, because a consortium of format 5 needs it.

## A lost majority

`study finish` is the request, so the manual needs no new command. It goes to the consortium only if waiting for its current members cannot help, and so an outage still answers `no_quorum`.

- **Who must agree:** every participant by the consortium's ledger. The members by the signer's copy of the study would be fewer, and a site that was restored from an old backup could then end a healthy study alone.
- **An old request** could complete an abandonment months later. So a peer that has a quorum again turns it into an approval of the finish.
- **Automatic abandonment** was rejected. A removed site may still start its peer, and let the study apply the removal.
- **Cost:** no site serves an abandoned study, because its copies may end at different rounds. The check before an erasure therefore fails until the directory is archived.
- **Open:** an abandoned study's privacy accounts are not final, so its data set gets no further study.

## Restored approvers

A consent names an incarnation, and a restored directory cannot prove that it has not voted. Before the founding it cannot have, so `RenewConsent` names a new directory. `FoundStudies` has the hash of the consents, which orders the two. Trusting the old incarnation again would need no format, but two copies of one directory could then both vote. A directory that was only rebooted keeps its incarnation, because a renewal that loses the race with the founding would make it a lost one.

Founders that reuse their keys with an old `member.json` remain: their directories look exactly like those of a running study whose majority was restored.
