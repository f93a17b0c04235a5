# The largest sizes

## The questions that need separate machines

One machine with 128 GB of memory holds neither 72 models of 4.4 GB nor 16 of 8 GB.

1. Does workload J work with its real deadlines of 600 s, and what do a killed owner and a paused leader add?
2. Do 16 sites with sharded trainers close rounds of 4 billion bfloat16 parameters? What bounds them?
3. Does secure aggregation work with J's model, and does the link, the disk or the processor bound it?
