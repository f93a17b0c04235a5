# The original of a copy stalled a round, and `confirm-disk` reported success

Found by a model acting as tester of the manual's caveats.

**Symptom.** A copy of site a promised an all-member ballot. Site c died, and the original of a came back. Sites a and b stalled without a reason, and `confirm-disk` changed nothing.

**Cause.** The copy and c may have committed a value, so the original does not count.

**Fix.** A file-level copy no longer takes part in such a ballot unless [half of the members are trusted](bug-outdated-member-set-forks-the-study.md), so the tester's sequence starts none, and its script ends in its setup. A block-level copy, or an even member count, can still reach the state. Then `undecidable_round` names the site and both remedies, and `confirm-disk` refuses there.

**Why that stall stays.** The online disks are the same whether or not the copy and c committed. It could end only if an all-member ballot needed the votes of all members, which would change what a certificate is. That was tried in the model check: such a ballot committed only with every vote, and `NAMED_MEMBER_NEEDS_CONFIRMATION` was off. `clones` (three members, two ballots) stayed safe, but `clones_2` and `clones_skips_2` (two members) forked, so the consensus is unchanged. The counterexamples were not analyzed, and no narrower variant was tried.

**Cost.** `confirm-disk` now fails at such an original. The linked fix has the cost of its own rule.

**Test.** `test_original_whose_copy_may_have_voted_is_reported_and_cannot_be_confirmed`. `test_majority_with_the_original_of_a_copy_commits` is expected to fail.
