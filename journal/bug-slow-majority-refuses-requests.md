# Requests fail with `no_quorum` while a slow majority downloads a model

Found by a model acting as tester of the core.

**Trigger.** Two of four sites need over 20 s for a round's model, and the fast sites submit last. No fault is needed.

**Symptom.** `study set` fails after 20 s with "a majority of the members has not committed this request", and `/v1/rounds/latest` answers 503, while the status is `ready` without a warning. The round then commits normally. Scores and privacy reservations take the same path.

**Cause.** The leader proposes the entry once two members have the result, which occupies the instance until a majority has downloaded the model. `CommandSubmitter._check_timeout` has a fixed timeout. `LatestRound` leaves out the members that have voted, and the other half is no majority.

**Fix.** The leader's progress restarts a command's timeout while an entry is proposed. After 270 s, the error names the download, because a client waits for 300 s. For `latest`, `count_blocking_members` voters without the vote suffice if a majority has replied, as in phase 1.

**Rejected, not built.** Proposing only once a majority has the result would let the commands commit first. It would add a round trip and the validation to every round, or need a forecast of each download.

**Cost.** A command returns only after the round's commit.

**Tests.** `test_request_succeeds_while_a_slow_majority_downloads_the_proposed_model` was an expected failure. `test_request_that_outlasts_a_slow_download_names_it` is new.

That test's links had 1 kB/s, which the heartbeats alone fill: the slow members went offline in turn, and the leaders resigned for lack of progress. Requests still fail on such links. That case stays an expected failure. A second one has the same download time with 20 times the model and the rate, and fails without the fix.
