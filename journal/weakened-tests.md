# The tests that 0.5.0 had weakened

A model listed ten kinds of loosened, replaced or excused tests. Another model, which had written none of those changes or of the earlier repairs, reviewed and repaired them.

| # | Weakening | Review | Repair |
|---|---|---|---|
| T1 | The fork and the stall after a reboot passed by setting a vote witness. | Already repaired: `simulator/test_open_rollback_limits.py` has both with the default settings, as strict xfail tests. | None |
| T2 | Neither the checker nor the simulator ran a secure sweep. | The stall after a founder's departure was fixed and tested, but both still avoided the sweep. | Half of the simulator's sweeps are secure, with `min_first_updates`; seeds 0 to 29 propose nine. The checker creates one with its idle and diverging trainers, and requires every founder in its first merge. A run with `--studies 2 --study secure_aggregation=true` and six faults passed. CI has no such run yet. |
| T3 | Five xfail tests were deleted or made to pass. | Already restored as strict xfail tests: the switch to secure sums and the undeclared decay (`peer/test_open_exposed_matrices.py`), the original of a copy (`simulator/test_open_rollback_limits.py`) and the unreadable sector (`storage/test_open_damage_limits.py`). An explicit `max_epochs=1000` works, and has a passing test. | None |
| T4 | Three tests accepted a field, a label or `seeds`. | Already repaired. Each limit has a line in the README and a strict xfail test: `ledger/test_open_ledger_rules.py`, `faults/test_open_score_reads.py` and `simulator/test_open_rollback_limits.py`. | None |
| T5 | The simultaneous failures passed only with some seeds. | 3 of 44 runs failed. | [The planner is fixed](bug-simultaneous-failures-cost-several-lists.md), and the tests run seeds 0 to 20. |
| T6 | Any `wrong_values` fault excused a second update. | A fault excused 2 plain or 13 masked updates, even if no bit had flipped. | The checker records when each flip happened. A withdrawal needs its own flip of a suitable buffer, between its submission and the second answer. |
| T7 | A removal's test waited 3 s for a warning, and the checker stopped a site that was still `leaving`. | The wait is right, because the count of the copies travels with heartbeats. | The test runs five seeds, and the holder must reach `removed` also after an accepted loss. The checker requires `removed` before it stops a former member, unless that has lost its disk. `combined_changes` still stops it at once, which is its fault. |
| T8 | The consortium ran three chosen seeds, and a test disabled `_check_readiness`. | That patch is gone since the approvals became commands. | CI runs seeds 0 to 29. Of seeds 30 to 89, only 50 failed, on the simulator's own list of excluded keys, which 9b4b21a5 has corrected. |
| T9 | Tests of scores vanished with their protocol, and the wait before a change of the members had no model. | See the table below. | `spec/handover.pml` is safe in 1.4 and 1.0 million states, and each of its four rules has a counterexample. It has no lost disks. One test is new. |
| T10 | Three leak scripts were excused, and others failed. | See below. | `simulator/test_secure_mode_requests.py`, `merge/test_trained_scales.py`, and tests of the launcher's DeepSpeed and of the compose file's user name |

Running the short tests under Python 3.15 with SQLite 3.54 found one wrong test. `test_writer_removes_the_frames_after_the_damage` damaged a log whose checkpoint had already run, so the database itself was corrupt, as `integrity_check` shows under SQLite 3.40 too. It now takes the log of one transaction earlier.

## The successors of T9's tests

The names omit `test_`, and are in `tests/simulator` unless they have a directory.

| Deleted by 7f050f40 | Successor |
|---|---|
| `leavers_hand_over_the_evaluations_that_only_they_hold` | `score_that_only_leavers_have_stored_is_recorded` |
| `votes_wait_for_the_transfer_of_a_score_despite_a_fault`, `transfer_reaches_the_joiners_that_are_online` | The faults and outbound-only sites of `score_between_the_proposal_and_the_votes_is_on_the_next_majority` |
| `leader_reads_the_scores_of_a_majority_before_it_applies_a_policy`, `leader_reads_the_scores_before_a_merge_ends_their_timeout` | `leader_that_missed_the_scores_gets_them_before_it_applies_a_policy`. A leader has the whole log before it proposes anything. |
| `score_that_is_acknowledged_during_the_last_vote_of_its_timeout_keeps_the_model` | `score_that_is_sent_in_the_last_round_of_its_timeout_keeps_the_model` |
| `policy_keeps_the_models_whose_scores_exceed_the_entry_limit`, `leader_after_a_full_entry_reads_the_omitted_scores` | There was none. New: `policy_keeps_the_best_model_if_its_scores_exceed_the_limit_of_a_round` |
| `rollback_of_an_upgraded_disk_that_loses_a_score_is_detected` | `rollback_of_a_replaced_disk_that_loses_a_score_is_detected`, without the upgrade |
| `replaced_disk_of_a_finished_study_reports_with_a_bare_majority_after_the_upgrade` | `site_whose_disk_was_replaced_earlier_reports_with_a_bare_majority`, without the upgrade |
| `correction_follows_an_unreserved_score_that_a_missed_entry_has_recorded` | `restored_site_with_an_earlier_clock_replaces_its_recorded_score`; ledger: `imported_score_does_not_override_a_command` |
| `record_of_the_previous_release_does_not_supersede_that_of_a_readmitted_site` | ledger: `readmission_revives_no_approval_address_or_command`, `import_keeps_the_newest_record_and_ignores_a_late_one` |
| `correction_is_not_renewed_if_it_excludes_an_approved_change` | protocol: `renewal_must_be_valid_after_what_the_site_or_a_majority_approves` |
| `repeated_revert_ends_a_correction_that_awaits_its_renewal` | `repeated_revert_ends_a_correction_that_an_entry_has_renewed`. The entry itself renews it now. |
| `later_ballot_answers_no_request_before_it_has_ended_its_instance` | `vote_of_an_isolated_leader_does_not_override_a_withdrawal`. A request is answered only after its own commit. |

## T10's scripts

| Scripts | Adaptation | Result |
|---|---|---|
| The three excused leaks | Each still makes its requests, accepts their refusal, and then requires a secure merge. | Pass, as do their controls |
| The four of `faulty` | `SWARMLEDGER_ALLOW_PLAIN_HTTP=1` | Pass |
| 41 of the 48 reproductions | None | Pass |
| `deepspeed_launcher_discards_merged_model`, `schedule_free_evaluation_changes_weights`, `compose_trainer_has_no_user_name` | Their libraries, or the checkout as the working directory | Pass |
| `hung_disk_stalls_secure_round`, `restart_loop_fills_other_disks` | They read `api.token` for each request, because a copied directory gets a new one. The second also runs `confirm-disk`, because it copies a majority of the disks. | Pass |
| `ordinary_rounds_upload_twice` | Ported to today's functions | 0 of 39 rounds take a second scale |
| `sign_updates_solved_by_one_member` | None | Fails. It is a known issue with an xfail test. |
