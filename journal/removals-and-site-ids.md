# Removals and site IDs

## Removals

An online leaver handed its models over after its removal, so its failure could lose the only copy. That handover was also the reason why former keys kept relays and large frames.

Every removal now waits for `RemovalReadiness`, and the handover and the state `leaving` are deleted. The cost is that a stolen key can delay its removal by withholding a model that only it holds. It could do that before by going offline, and `--accept-model-loss` now covers both cases. The added wait was not measured.

- One field used to report both verified copies and an accepted loss. A joiner cannot accept, and a full disk cannot download, so a majority was sometimes impossible. The leader now counts the two separately.
- A wrong guess: the first version let any unavailable model block every removal. `test_concurrent_replacement_does_not_permit_the_replacement_of_the_only_holder` failed, because an online site that lacked the model could not be replaced. Only the models that the leaver may hold count now.
- The rule for offline leavers required one ready site that is a member both before and after the change, because a joiner without a count of the copies skipped the check. Applied to every removal, it stalled the replacement of a study's only member, or of all members at once. Simulator seeds 377, 395, 100015 and 100044 found that. Letting the leaver vouch would have lost models: a joiner's survey counted the leavers' copies, so in a study of one member every model was "safe". Joiners now run the members' check, their surveys exclude the leavers, and the extra condition is deleted (`test_replacement_of_every_member_does_not_count_the_copies_of_the_leavers`).
- Requiring a confirmation for every `removed` would strand a site whose known members have all left. Only a replaced or restored disk can have lost a readmission, so only that waits for one.

## The confirmation of a removal

A site showed `removed` at its own commit, when the others might know only their votes. The [release check](release-check-0.5.0.md) found two stalls after such a site was shut down. So `leaving` is back with another meaning: the site does not know yet that a majority of the remaining members has committed its removal. No voting rule changed.

| Evidence in the members' `LeaverNotice` | Decision |
|---|---|
| `is_confirmed` | Rejected: a quorum of heartbeats does not show who has the entry. |
| A majority reports the round | Built. It needs no leader, but the site may be connected to no majority. |
| One peer has a later entry or decision | Built. It also releases a site that returns after its known members have left. |
| One peer has seen the next phase 1 complete (`is_prepared`) | Built, for such a site in a paused study or a consortium. |

The site stores the confirmed round before it shows `removed`, which answers the objection above: a restart needs no member. Two limits remain:

- A removal in a ledger of format 4 or earlier needs no confirmation, because 0.4.0 stored none.
- A site that stops while `leaving`, and then reaches no member, stays `leaving`. It cannot tell a finished study from a partition, and `members_unknown` says what to do.

An evaluator counts in no majority, so it is `removed` at once.

## Site IDs

Two histories with the same names can mean different sites, so no rule over names is right. A site's ID is now its first key, and an admission may name one. A field in each member record would have added 32 bytes per member to each checkpoint, so the ID is in the admission. A replacement under the same name needs none, which keeps the pending proposals of 0.4.0 valid.

A history that starts at a checkpoint no longer guesses links from names. It gets them with the earlier entries.
