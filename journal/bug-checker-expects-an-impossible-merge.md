# The history checker expected a merge from too few contributors

Found by CI: `test_short_run_passes` failed with "rounds without a fault merged 87.9% of the samples of 24 timely updates". That record was not kept. On a loaded machine, 2 of 30 runs of the same command failed that check, and 8 had at least one such round.

All ten rounds with a dropped timely update had fewer than `min_updates` timely contributors, because the other trainers were late, and each ended as documented:

- Six had an approved change. A round that lacks `min_updates` at its deadline commits its changes, or `min_updates` could never be lowered.
- In four, a late update that changed no matrix completed the count, and the contribution rule kept the base model. The check knew this case only for a timely update.

One such round is over 10% of a short run's samples.

The check now exempts a round with too few timely contributors in these two cases as well. It still counts an empty round that had `min_updates` timely contributors, whatever its changes, and one that closed without a cause. A reviewer found the first version too loose, because any late idle update exempted the round. That case now also needs enough announced updates with too few contributors, and either every member's update or the documented wait. After a second review, a change exempts a round only if the announced updates also had too few contributors, and the required wait grows as the manual says. The limit of 90%, the test's command and the product are unchanged. `test_round_may_merge_nothing_only_with_too_few_timely_contributors_and_a_cause` has both sides. Cost: none.
