# 72 hospitals and a model of 4.5 GB

## The questions that need separate machines

One machine with 32 cores, 128 GB and 70 GB of disk holds neither 72 models of 4.5 GB nor 18. J-small shows the protocol's behavior, but its rounds last seconds and its files stay in the page cache. So only separate machines can answer these:

1. Does a round of 4.5 GB commit at all on links of 100 to 1,000 Mbit/s with a round trip of 50 ms? Timeouts, windows and buffers were tuned with at most 800 MB.
2. Is it bound by the links, or by a site's cores, memory or disk?
3. What does a failed leader or owner add, once a transfer takes half a minute?
4. Do the answers hold with 72 sites, which form two groups?

18 machines answer the first three. The last needs one run with 72.
