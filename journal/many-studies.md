# Many studies on one peer

## Problem

Every experiment founded the consortium again: four commands and two files at each site, and another open port for each concurrent study. A round uses under 2% of its interval, so the processes were mostly idle.

## Design

One process runs one `Peer` for the consortium's own ledger, the *root*, and one for each study. The root is a paused study with a placeholder model, so elections, catch-up, disk recovery and membership need no second code path.

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Processes | One, with threads and restarts per study | One per study: the link's budget would need interprocess state, and the study ID would be visible before TLS. |
| Connections | One per study and pair. The dialer's hello selects the study. | One multiplexed connection: routing, relays and authorization would all need a study dimension. |
| API | The token selects the study. | `/v1/studies/ID/...`: every client, URL variable and dashboard path would change, and the token must be checked against the path anyway. |
| Creation | Commands in the root's log (`ledger/commands/studies.py`) | A `Change` in an entry, as first planned: its approvals are a majority of all members, carry no incarnation, and end when it is applied. All three are wrong for a study. |
| Settings and tensors | A draft that invited sites fetch by its hash | In the log: every member would read them, and a sweep of 20,000-tensor models would add megabytes to each checkpoint. |
| Founding | A command of a consenting site, at once if all invited have decided, else 10 s after the last consent | At the consent that reaches the threshold: with automatic approval, nearly half of the sites would then miss round 1 for being milliseconds late. The command also lets the root record the genesis hash without knowing the draft. |
| Members | Each site signs the ordinary approval in each study, after a quorum read of the root | A proof of the root's entry in the study's: its ledger would not verify alone, and the checks of the handover would need a second path. |
| Compute threads | Per study | Shared: these threads touch files, so one frozen volume would block all studies. |
| Finished studies | Suspended, and resumed by a request or a hello | Stopped for good: scores after the finish and a new disk both need a majority. |

None of the rejected options was built.

## Safety

- **Incarnations.** A site creates a study's data directory before it consents, and the consent names its incarnation. A directory that is recreated after a loss gets no database, so it starts as a disk that lost its votes. One case needed more: a site that also lost the root repeats its consent with a new directory, and the log keeps the first. That directory would look like a rebooted one, which an all-member ballot trusts. `install_genesis` compares the incarnations and marks it as restored.
- **`--restored`** writes a marker into every study's directory first, because a suspended or unfounded study may open its data only in a later process.
- **Failed requests.** A consent may commit after its request has failed. So a directory is replaced or removed only after an empty command of the same site has committed, which invalidates the earlier one.
- **Removal is not atomic.** The leaver stops sending at once, and keeps voting. The others finish the open round, as in a standalone study, and hold their updates if its entry has not removed the leaver. Holding at once would cost every study one round at every removal.
- **First sums.** See `consortium/first_sums.py`. Requiring all founders in every secure study is simpler, but one site without a trainer would then block a study that shares its model with nothing.
- **`min_updates`.** Its default follows the member count. Three founders of five invited sites would have merged two updates, which nobody consented to, so the genesis then states the value.
- **Suspension.** If every running peer resumed the others, they would never all stop. The hello of a peer that has no request or work of its own is marked as passive, and resumes nobody.
