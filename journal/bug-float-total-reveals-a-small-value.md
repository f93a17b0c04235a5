# The last digits of a float total revealed a small site's value

- **Found by** a model that listed the limits in the manual.
- **Symptom:** the payloads of 1e12, 2e12 and 1e-6 add up to exactly 3e12 + 1e-6. With any values, the sum's lowest set bit showed the magnitude of the smallest one.
- **Cause:** every reader of the ledger can add the payloads, which have 2,098 bits.
- **Fix:** in format 6, each site adds secret dither of up to an eighth of the value's spacing. The sum then has 55 bits of its largest value, and noise below them. The dither follows from the site's key and the values, so a repetition sends the same payload. A declaration from before the upgrade keeps its payload too.
- **Cost:** a total is no longer always the nearest float64, but within 0.75 of a spacing. Long values of both signs cancel only to 2^-55 of their magnitudes, and that remainder shows the largest magnitude. That is a quarter of the error which rounding to float64 may have given the inputs, but 1e300 + 1 - 1e300 is no longer 1. `tests/faults/test_statistics.py` required that, and now cancels two values of that size with 24 significant bits.
- **Tests:** `tests/ledger/test_statistic_dither.py`. It replaces an expected failure that required equal sums for two small values, which no dither gives, with a test that no threshold separates them.

| Option | Result |
|---|---|
| A `precision` in the definition, as format 6 planned | No default is right. 2^-32 hides nothing of 1e-6, and makes a sum of 1e-12 zero. A default from the first site's values publishes their magnitude, and hides nothing if that site is the small one. A client of 0.5.0 cannot pass one. Sites that agree on a precision can round to it themselves. |
| A grid from the largest site's magnitude | It needs every site before the first payload. |
| Releasing lower digits only if the higher ones cancel | It keeps every total exact, but needs every contributor again after the last payload, also one that has left. |
| Dither of half a spacing | Whole totals can become fractional. An eighth keeps them: values of one sign get less than a quarter of the total's spacing together. |
| Dither for every value | -3.0 + 2.0 + 1.0 would not be 0. So values of up to 24 significant bits stay exact. |

## The dither made whole totals fractional

- **Found by** a model acting as tester of this fix.
- **Symptom:** on three peers, -81234567.0 + 91234567.0 + 5.0 was 10000005.000000004. Sums of CT intensities have both signs.
- **Cause:** the dither follows each value's spacing, which exceeds the total's after a cancellation.
- **Fix:** a fraction flag for each float array. If no site has a fraction, the ledger rounds the totals to whole numbers, which removes the dither.
- **Rejected:** no dither for whole values, which reveals the 1e-6 beside 1e12 and 2e12 again. A flag for each value, which lowers the number of floats that a statistic holds. A flag of 0 or 1, whose total counts the sites with a fraction.
- **Cost:** 16 bytes for each float array. The ledger shows whether any site has a fraction in it, which the total nearly always shows too.
- **Tests:** `test_whole_values_of_both_signs_have_their_exact_total` and `test_real_peers_get_the_exact_total_of_whole_floats_of_both_signs`.

## What stays open

Fractions and values above 2^54 still cancel inexactly: 0.1 - 0.1 + 0 gave -2e-18. The sum must have the dither of 0.1 unless another site submits -0.1, and no site knows that when it sends its only payload. Dither that is an odd function of the value would cancel, but needs a key that all contributors share, and so hides nothing from them. `test_total_of_cancelling_values_is_their_exact_sum` is the expected failure.

If the larger values are whole numbers or float32, the rounded total itself has digits that only the small site supplies. Hiding them takes noise of the size of those values' last digit, which makes exact counts and sums wrong: the peer cannot tell a float32 sum from an exact count. `test_total_of_float32_values_does_not_reveal_a_small_value` is the expected failure.
