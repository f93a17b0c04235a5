# Approvals at scale

## The question that needs 20 machines

One machine with 500 peers is bound by its cores. Do 1,000 peers with a round trip of 50 ms commit as fast with churn as without, and how long do their approvals take?

The native data path raises a second question, for 40 machines with 4 cores: is workload A now bound by its links?
