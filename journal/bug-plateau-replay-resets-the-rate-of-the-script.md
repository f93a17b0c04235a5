# With a plateau scheduler, each merge reset a rate that the script had set

**Found by** a model acting as tester of the callbacks: under `BackboneFinetuning`, the backbone's rate was 64 times too low. 0.3.0 was not affected.

**Cause.** Each new score replayed the schedule from `initial_lr`.

**Fix.** Scores that extend the known ones are counted without a replay. If an optimizer has only plateau schedulers, a rate that the script sets is recorded like that of an added group, so it also survives the replay after a checkpoint's load or a change of `max_rounds`. A model acting as tester of this fix showed that such a rate then kept the reductions of reverted rounds. A revert to before the script's last change now discards all its changes, with a warning. Another such tester showed that this missed the first undone round, so a rate that is set outside `on_merged_model` now depends on its own round's score too (`test_revert_discards_the_rate_of_its_first_undone_round`). With a step scheduler on the same optimizer, a replay still computes the rate from the schedule alone, as in 0.3.0.

**Tests.** The two `*_keeps_a_rate_that_the_script_has_set` tests in `tests/client/test_learning_rates.py`.

**Cost.** A revert discards the script's changes of the rate.
