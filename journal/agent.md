# The agent

## Problem

Each site started each trainer by hand, and again after each crash. Five folds on one GPU per site stalled if two sites began with different folds.

## Slots

| Option | Why it fails |
|---|---|
| First come, first served | Sites approve in different orders, and each then holds its slot for a study that waits for another site. |
| One global order, with preemption | An early study that one site never approves, or whose code always crashes, holds the other sites' slots forever. |
| The same, and start only studies that enough sites have approved | The proposer would not learn that its code runs until the others have approved. |
| A schedule in the consortium's ledger | It needs a majority of all members for each start, and a second protocol for failures. |
| **One global order among the viable studies, and the rest on spare slots** | Chosen. `agent/slots.py` has the argument. |

Viability comes from the agents' reports in the heartbeats. It counts a site that waits for a slot, so no site's choice changes it, and the choices cannot oscillate. A study in progress ranks first, so that a new study with an earlier name preempts nothing.

A crashing trainer keeps its slot for three failures, and then gives it up during each delay. The delay doubles up to an hour, so the next study gets ever longer turns. Only a merged update resets it: with a reset after some minutes of running, a crash at the first validation would preempt the next study forever.

**The order alone lets a fold finish without a site.** If that site has fewer slots and `min_updates` is below the member count, the others run ahead. A gate in the agents cannot prevent that, because the first sites start before the last has approved. So the leader's first merge waits for each site that reports `waiting` or `starting`. In one run each of five folds with two rounds of 3 s, at sites with 1, 3 and 3 slots, 10 of 10 merges had every site. Without that rule, 4 of 10 had.

The run without it also lost a site from the first fold's second round. The likely cause is that the second fold became viable one poll earlier, and preempted it. A preemption now waits until it has been due for 5 s.

Above one group, a peer hears too few members to count, and every study that trains is viable.

## Never two trainers

| Decision | Chosen | Rejected, and why |
|---|---|---|
| A killed agent | Its trainers continue, and the next agent adopts them. | Ending them with their parent: a Slurm job has no such parent, and a restart would cost each trainer its optimizer's state. |
| Finding a local run | A lock that the runner inherits | A stored process ID: the agent may die before it is stored, and IDs are reused. |
| Finding a job | A unique job name, stored before `sbatch` | The job ID, for the same reason. While `squeue` fails, the job counts as alive. |
| Finding the trainer's processes | An inherited environment variable, and their descendants | The process group: torchrun starts its workers in new sessions. |
| Whatever escapes those | Each run has its own token, revoked before the next is created. | |

The runner, not the agent, downloads the code and watches the approval. Otherwise a job could leave the queue after a revocation, while the agent is down, and run the revoked code.

Exit code 0 counts as completed unless the peer reports the trainer as lost. Scripts that handle SIGTERM also exit with 0, and the lease tells them apart.

## Faults that the first version missed

| Fault | Chosen | Rejected, and why |
|---|---|---|
| A crash during the final scoring lost the score. | A site that has contributed starts its trainer until one run exits with 0 or uses up its time, at most four times per agent. | Asking the peer for the score: a script need not report one. |
| A renewal in two writes ended the trainer, which verifies with the live certificate. | After a success, a failed verification is transient for 300 s. The agent renews a Slurm job's copy. | Always transient: a wrong CA file would hang a trainer forever. |
| Code that crashes before it connects kept its fix waiting for the deadline. | `failed` counts as a lost trainer, and with `close_early` a round without any trainer or update commits approved changes at once. | The same for `unapproved`: the others could use up `max_rounds` during a site's review. |
| A stopped agent missed a revocation, which restarts a completed trainer. | A run records the time of the code's last revocation. | The time of the approval: approving the same code for another study would restart it. |

## Tests

None of the rejected options was built. The tests use Slurm 22.05 with one node, so a shared file system and a job on another machine are untested.

nnU-Net has its own environment in the CI. It depends on torchvision through timm, which the example never imports. PyPI's torchvision fails to import beside the CPU build of PyTorch, and Transformers imports it if it is installed.
