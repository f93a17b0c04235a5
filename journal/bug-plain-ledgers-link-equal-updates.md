# Two plain ledgers show that a site sent both the same update (open)

- **Found by** a model that listed the limits in the manual.
- **Cause:** a plain entry's `update_hash` is the SHA-256 of the submitted file.
- **Expected failure:** `test_update_hashes_do_not_link_two_plain_studies`

A site could sign a keyed hash on format 5, because no other member recomputes it. That would pass the test, and leave the leak. With one file sent to two real studies, all ten fields of the entries' updates were equal. The `distance` alone has 53 bits, and each metric identifies the update as well.

Rounding the distance would change what `clipped_mean` computes from the same files. The metrics are the study's results, and secure entries publish them unrounded too. A keyed hash would also end the check of an entry against a site's saved file with `sha256sum`. A plain study's members receive the update itself in any case, so only a reader of two ledgers or bundles learns something new.

## Format 6 does not change it

Its plan had keyed hashes, and rounded distances and metrics. That was not built, because rounding keeps equal values equal. Two headers of one update would still agree in the distance, the step count and every metric. A validation loss and an accuracy of three digits each, beside a distance of 8 bits, rarely agree by chance. Only noise in every metric, or dropping them, removes the link, and they are the study's results. The expected failure now also compares the distances, so a keyed hash alone does not pass it.
