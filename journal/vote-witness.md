# Evidence of a vote outside the disk

## The problem

A snapshot that is restored with a reboot leaves nothing on the machine that shows the later votes. A restored founder then commits with the members of its own time. For the same reason, no reboot can be trusted.

## Options for the witness

These were compared by reasoning. Only the chosen ones were built.

| Option | Result |
|---|---|
| A sequence number in a locked file | Locks are unreliable on network file systems. Two copies can also store different votes with one number, and the loser of the compare-and-set then looks current at its next start. |
| A file whose name is the hash of the voter's state, replaced by a rename | Chosen. The rename fails if the old name is gone. |
| Advancing the witness at each start | The trial of a backup would make the real directory count as lost. |
| Creating a missing record silently | An unmounted share would be replaced by a directory inside the snapshot. The start fails instead. |
| Running `confirm-disk` automatically after a match | It needs a decision per reboot. Keeping the incarnation gives the disk exactly the trust that it had. |

Votes alone do not cover a snapshot with memory: a leader that is resumed after phase 1 could send a second value in its ballot without any write. With a witness, it therefore writes once more before it proposes. That adds one durable write to the rounds that such a site leads, which was not measured.

Spin finds the witness safe while every member switches freely between two images of its directory: 3 members need 72.6 million states. No real network file system was tested.

## Truncated logs

The copy of a truncated log and a backup that was taken during a vote have the same bytes. Earlier attempts refused both or neither. Both lack a vote, so `verify` now reports both, and `confirm-disk --accept-vote-loss` is the way out of the stall. The evidence moves into the voter's state, because a start overwrites `last-vote`.

A log that has lost only transactions after the last vote stays undetected. It equals the log of a site that never received them, so it cannot fork a round, and detecting it would add an fsync to every transaction.

## Read errors

A start discarded the database after one failed read if the study had other members. Stopping at every unreadable page would be simpler, but a bad sector would then need an operator. The start now reads the files again for 7.5 s, and opens the database up to three times.

## Replaced tests

| Expected failure | Now |
|---|---|
| `test_founder_that_is_rolled_back_with_a_reboot_behind_a_partition_stalls`, `test_bare_majority_resumes_after_a_clean_reboot`, `test_all_members_resume_after_a_lost_voted_model_and_a_reboot` | They pass with a witness. Without one, the two histories give the same disk, which is a limit. |
| `test_transient_read_error_after_the_header_loses_no_state` | The error ends during the start, which loses nothing. |
| `test_truncated_log_is_damage` | `test_log_that_is_truncated_after_the_last_vote_only_lags` |
| `test_garbled_salts_are_damage_in_a_copy` | `test_verify_reports_a_copy_that_lacks_its_last_vote_until_the_loss_is_accepted` |
| `test_unreadable_sector_counts_as_lost_state`, `test_permanent_page_error_counts_as_lost_state_without_the_flag` | `test_transient_read_error_loses_no_state`, `test_lasting_page_error_stops_the_start_without_the_flag` |
| `test_majority_with_the_original_of_a_copy_commits` | Safety needs that wait. `test_original_whose_copy_may_have_voted_is_reported_and_cannot_be_confirmed` checks it. |
