# A site that missed one secure round missed all later ones

- **Found by** a model acting as tester of secure aggregation. It is a regression of bug-frozen-matrix-hides-a-repeat.md.
- **Symptom:** a study with rounds of 0.5 s withheld a head, after 2,000 plain rounds. One of its trainers skipped a round, and was merged in none of the next 40.
- **Cause:** each of its submissions read the whole plain history, at 1.3 ms per entry.
- **Fix:** a peer caches a `RoundSummary` of each entry that its search has read.
- **Cost:** the cache lasts until a restart, and holds up to 128 KiB of digests for each plain round. The first search still reads every connected entry, and later ones visit every summary. In the tester's study, on a loaded machine, a submission of the withheld head then took 0.2 s instead of 0.03 s, and the site was merged in all 40 rounds.
- **Test:** `test_each_site_reads_the_rounds_that_froze_a_matrix_once`
