# Two tests of the history checker depended on chance

Found by running the checker's slow tests on a machine with twice as many runnable processes as cores.

- `test_differences_are_durable_at_the_first_report` failed as `vacuous`, without a timely update. Its faults disturb every round but the last two, and in those no update was early enough. A run on one machine now goes on, for up to the stall limit, until its undisturbed rounds have three timely updates. That only adds rounds to what is judged. Twelve runs passed afterward, under less load.
- `test_planted_score_bug_fails[worst_model_kept-final_copies]` missed its planted bug. Of 103 models, 68 were still required, mostly because they awaited a score, and the best three were among them. Their ranks come from their hashes, so that happens at any speed. The test now keeps the best 20, and two runs reported 13 and 18 lost models. On a reviewer's advice, `test_keep_best_passes` now runs with both counts, because with three it could miss a reversed ranking in the same way.

The product is unchanged. Cost: none.
