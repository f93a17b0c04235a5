# Rounds in which the majority has slow links

## Problem

Workload J has 72 sites, of which 24 are fast (1,000 Mbit/s), 40 medium (300) and 8 slow (100). A commit needs 37 downloads, so a medium site's 32 s bound it. J-small has 20 MB, a tenth of those rates, and deadlines of 16 s. On 0.4.0, its equal rounds committed 1.0 to 3.6 s after the deadline. With 16 equal sites, a kill added 1.8 s to a round of 1.07 s.

*Real* figures are from `benchmarks.close_round` on an idle machine with 32 AMD EPYC cores, with debug logs. *Simulated* ones are from `benchmarks.simulated_links`, whose links lose nothing and whose processors take no time. M is one encoded update.
