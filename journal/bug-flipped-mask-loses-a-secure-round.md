# A bit that flipped in one site's mask lost that secure round

**Found by** the campaign of [checked-merges.md](checked-merges.md), in which 17 of about 3,200 rounds had no merge for this reason. It was a known issue with a strict expected failure.

**How it showed.** The round recorded `sum_unrecoverable`, kept the previous model and named nobody.

**Cause.** The masks were the only computation with one run. The checksum lane showed the error only in the unmasked sum, after the list was decided, and a decided list cannot be uploaded again. A flip in a payload between the comparison of its two encodings and its digest had the same effect.

**Fix.** The sum of a payload's lanes is linear. After the masks and the digests, a batch's lanes must add up to twice its checksum lanes plus the lanes of a second run of the masks. That run adds all chunks of one size into one buffer, so it needs no copy and no comparison. Stored pair masks are checked when they are computed, and their lane sums then cover their storage and their addition. After a failure, the site records a mismatch and encodes the batch again, because the masks were added in place.

| Option | Decision |
|---|---|
| Sum the keystream in the kernel that adds it | No: a flip in an AES round would enter both |
| Remove the masks again from a copy, and compare | The same AES work, and two more passes over the batch |
| Let each pair of sites compare their common mask | Not built. It needs a new message, and covers no self mask. |

A kernel that is wrong in both runs still loses one round, unless it affects the self-test or the last chunk.

**Tests.** `test_bit_flip_in_a_mask_loses_no_secure_round` and `test_bit_flip_between_the_encoding_and_the_masks_loses_no_secure_round` in `tests/simulator/test_checked_merges.py` fail without the fix. The test that expected the loss now makes the mask wrong in both runs, so it still reaches `sum_unrecoverable`. On real processes, the campaign with only this fault had 20 flips in 20 rounds. Each round was merged, and named its site.

**Cost.** A site's AES work doubles. On Zen 5 that is 1.6 ms per 8 MiB with four sites, or 0.4 CPU seconds on workload K. By the earlier rates it is 0.65 CPU seconds on workload A, and about four without VAES. Groups of more than five do nearly all of it while the site trains.
