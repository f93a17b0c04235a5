# A site that lacks bandwidth, memory or cores misses rounds (open)

Known limits from the [history checker](history-checker.md) and [hung-disks.md](hung-disks.md).

**The site's own backfill.** Two runs on real peers excluded a site in every round of its backfill. The simulator limits each connection by itself, so a test now queues all of a site's frames behind each other. With four members, 24 missing models and 0.33 to 1.3 s per model, the backfill lengthened a round by up to 0.6 s, and the site was excluded in none of 36 rounds, nor in its first. So the link's queue alone does not explain the real runs. They also shared processors and disks, and their trainer ignored `seconds_left`. They were not repeated.

**Rejected.** Suspending the backfill for each round's whole merge. With `close_early` and fast trainers some merge always runs, so a new disk would never get its models and its vote.

**Other traffic, memory and cores.** No fix is possible. A site must receive and hash one model before it can train from it. If that takes longer than three rounds, the only way to keep promise 5 is to delay the rounds of all other sites without a bound, which is the stall that a majority must not have. A bounded extension of the deadline exists already.

**Tests.** `tests/simulator/test_shared_link.py`. Its two tests of a filled link and an overloaded machine are expected to fail.
