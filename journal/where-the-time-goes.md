# Where the time of workload J goes

## The questions that need 72 machines

[The first run of J](seventy-two-hospitals.md) recorded times, and not their causes. The simulator and 18 machines reproduce neither of its two problems.

1. Why do later rounds commit after 20 s, and the first after 10? Are the links, the cores or the disks busy, or do the sites wait?
2. Why does a fast site's upload end after the deadline, so that its failure repeats the gather?
3. Does a change that removes those causes work at this size?

Two more questions need separate machines: do workloads A and F still meet their figures after two releases of added checks, and do 1,000 peers commit through churn and faults?
