# Requests fail with `no_quorum` while a slow majority downloads a model (open)

Found by a model acting as tester of the core.

**Trigger.** Two of four sites need over 20 s for a round's model, and the fast sites submit last. No fault is needed.

**Symptom.** `study set` fails after 20 s with "a majority of the members has not committed this request", and `/v1/rounds/latest` answers 503, while the status is `ready` without a warning. The round then commits normally. Scores and privacy reservations take the same path.

**Cause.** The leader proposes the entry once two members have the result, which occupies the instance until a majority has downloaded the model. `CommandSubmitter._check_timeout` has a fixed timeout. `LatestRound` leaves out the members that have voted, and the other half is no majority.

**Proposed fix.** Propose only when a majority nearly has the result, or restart a command's timeout while the downloads for the vote progress. For `latest`, fresh reports of `count_blocking_members` voters without the vote already show that nothing is committed.

**Test.** `test_request_succeeds_while_a_slow_majority_downloads_the_proposed_model`, an expected failure.
