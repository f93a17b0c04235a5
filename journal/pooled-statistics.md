# Pooled statistics

## Problem

A study needs label counts and intensity statistics before it trains. The only way was a dummy study, whose weighted mean and quantization returned the counts 450, 65 and 7 as 300, 45 and 0.

The sites submit hours apart, each call should return at once, and an acknowledged submission must survive the loss of the site's disk.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Dropouts | None: every contributor is required, so no seed is shared or released. | The shares of secure rounds: a total without one site, beside a later one with it, exposes that site. |
| Two values under one mask | The log fixes a keyed hash of the values before the payload leaves. | A record on the site's disk: a wipe loses it, after a leader has seen an uncommitted payload. A random self mask whose seed follows the commit: it also takes two commands, and every peer would expand every site's keystream. |
| Keys | Identity keys | The rounds' masking keys: they rotate between two sites' submissions. A key per statistic: a site that is wiped before it submits would lose its half of masks that the others have already used. |
| Payloads | In the commands, within 4 MiB per statistic | Shared files: every member would still download every payload, the state machine could not add them, and an audit bundle would need the files. |
| Totals | In the checkpoint, within 4 MiB per study | Recomputed from the entries: a new disk would wait for the whole ledger. |
| Floats | Fixed point over the whole range of float64, in 263 bytes | A common scale: agreeing on it reveals magnitudes, and needs all sites before the first payload. A range of 2^-256 to 2^256: it holds four times as many values, but refuses some finite inputs. |
| Overflow | Each site checks its values against the maximum divided by the contributors. | Wider lanes: the error would come after everybody has submitted, or the total would not be an int64. |
| Faults | The payload is a multiple of the prime 2^64 - 59. A remainder abandons the statistic. | A lane of zeros: it misses a flipped bit in any other lane. |

The whole payload is one integer, so a mask is one addition, and the ledger needs no NumPy.

## Costs and limits

- The masks have no forward secrecy. That follows from the requirement: if a wiped site can reproduce its masks from `identity.key` and the ledger, so can a thief of both.
- Format 6 adds [dither](bug-float-total-reveals-a-small-value.md) to floats.
- A site that stops between its two commands must repeat the same values. If it cannot compute them again, every site needs a new name.
- With 1,000 contributors, a name holds 524 integers or 15 floats.
- Two statistics of the largest size fill a round's 8 MiB of commands. A paused round then ends, and in a training round further commands wait for the entry.

## Measurement

CPU time of one process for a statistic of 1,000 contributors and 524 integers, on a busy machine, one run. No cluster of that size was run.

| Work | Cost |
|---|---|
| One site derives 999 seeds and masks its payload | 0.17 s |
| One peer validates and applies 999 declarations, 137 kB | 0.15 s |
| The same for 1,000 payloads, 4.3 MB | 0.13 s |
| The released statistic in the checkpoint | 66 kB |
