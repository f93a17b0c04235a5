# Scores, evaluations and retention

## Problem

`keep_best` ranked means over different sites: when a site with harder data joined, every later model looked worse and
was pruned. The final model had no score, and the dashboard averaged other sites than `log --best`.

## Comparing models

Pruning needs a comparison, and a chart needs a number. No single number is both exact and readable:

| Option | Why not, or why |
|---|---|
| Mean over the reporting sites | Peaks whenever a difficult site is absent. |
| Carry an absent site's last report (0.1.0) | Still favors the rounds before a difficult site's first report. |
| Add the difference on common sites to the best model's score | Orders models exactly, but needs the mode and drifts, to an AUC above 1. |
| Compare on common sites, and display a mean over the current members | Chosen. A missing report is the site's previous one, or else its first. |

The displayed peak and the best round can still differ if a site is absent for long. The comparison is not transitive,
so a model is pruned only against models that are retained at that moment. The newest model is no rival: one early
evaluation could otherwise prune the best model before the other sites have reported.

## Replicating evaluations

Retention must be a function of the entries, so evaluations enter the next entry. None follows the final round, so they
also need storage outside the ledger. They travel with the proposals, as a third kind of record under the same digest.

Putting them into the member's declaration needed the least code, but a site that lost its disk could supersede its own
acknowledged evaluations, and a removal would drop them. A set of separately signed records has neither fault.

## Lost metrics

Release 0.2.0 kept one evaluation per site and model, and each request copied the earlier metrics into the next record.
Two concurrent requests both copied the old record, and a copy took the new request's sample count.

| Option | Why not, or why |
|---|---|
| Copy under the signing lock | Fixes the race only. A restored disk still copies from an old record, and one count serves all metrics. |
| One signed record per metric | Correct, but up to 32 signatures for a request. |
| Never copy: each metric takes the newest record that names it | Chosen. The result is a function of the set of records. |

The order of two values of the *same* metric follows their sequence numbers, which start from the site's clock. A site
with a restored disk and an earlier clock could sign a correction before it had the entry with the old value, and the
acknowledged correction then had no effect. The manual had a caveat for that, and a scripted simulation reproduced it.
The first fix signed only after the peer had caught up and had pulled the pending records of one neighbor. A review lost
the correction in four more simulations, in which no entry had the old value, as after the final round: its only holder
was offline, failed the call or did not answer, or the pull's reply was cut at 1,280 evaluations.

| Option | Why not, or why |
|---|---|
| Return newer records with the reply to each push, and sign again | No extra round trip, but an abandoned request could then override a later, acknowledged one. |
| Read a majority before each write | Twice the messages, and the restored site counts in both majorities. |
| Ask the group for the site's highest sequence number, once per process | Chosen. A disk that is known to have lost state does not count itself, so with three members it needs both others. |

A restore that the peer cannot detect and that `--restored` does not declare still counts itself. It loses a correction
only if its clock was also set back, and all other holders of the old value are unreachable.

Approval records had the same fault: the lost disk's record silently undid an acknowledged approval or withdrawal. They
cannot read a majority first, because a member may approve in a minority. Instead a process remembers its own changes,
and signs them again on top of any record of this site that supersedes its own. A restart before that record arrives
still loses them, which `swarmledger proposal list` shows.

A majority's disks were not enough. One of the first 452 simulated schedules with evaluators acknowledged a request just
after an entry that replaced all three members had been proposed. A leaver now pushes its unrecorded evaluations to the
members, and is `removed` only afterwards. Waiting for the entry before the acknowledgment would take a whole round.

A majority of the *group* was not enough either. The history checker lost an acknowledged score with six members and
`max_group_size = 3`: the site was a group of one and also the leader, so it held the only copy, and its disk was wiped
0.1 s later. Up to 64 members, a majority of all members now stores a score, through relays where needed, which takes no
more calls than one full group. Larger studies still use the group, because 1,000 sites would make a million calls per
scored model. There, the loss of a group's majority before the next entry can still lose a score.

A wrong guess: estimates were left per site, as a site's whole previous report. A dashboard test then showed 0.9 for an
expected 0.7, because a site that had reported only another metric dropped out of the mean. They are per metric now.

## When to prune

Any score can arrive at any time, so every rule is a timeout.

| Option | Why not, or why |
|---|---|
| Wait until every member has scored the model | One absent or voting-only member stops pruning: 115 GB a day with the reference model. |
| Wait until each member has scored a later model | The same for an absent site, and it fails for scores out of order. |
| A fixed delay for all models | Costs disk space also when every score is there. |
| Every member, for 20 merges, or 100 while it reports earlier models | Chosen. 20 merges cover the reported VPN outage of 2.5 hours. The 100 bound what one slow evaluator can occupy. |

A partly scored model may neither lose nor win, because the missing site can turn either result. A reverted model with
leaked validation data could also displace the best valid model *before* its revert. So models that a revert within
`keep_last` could undo displace nothing, which costs at most `count` models. A revert to an older model can still find
the best of the remaining rounds pruned.

Entries of format 2 replay by the old rule, and a reverted model that it kept stays. The stored 0.2.0 study in
`tests/storage/format-2-study` checks that.

## Audits

A bundle omitted sites that joined after the model's round, because its entries did not name their keys. Adding only the
entries that change the members would keep it small, but those of format 1 have no hash chain. The bundle now simply
continues to the last needed entry, which also proves a revert. It cannot prove that no later revert exists.

## Cost

`keep_best` compared all pairs of models for each entry, and decoded two rows for each comparison. It now keeps each
model's number of defeats, updates it only for a model that changes, and stores it in the snapshot. CPU time with 10
sites and 3 metrics, three alternating runs on a loaded machine:

| Item | 0.2.0 | 0.3.0 |
|---|--:|--:|
| An entry, `keep_best.count = 100` | 200 entries did not finish in 60 s | 1.8 to 2.0 ms |
| An entry, no retention | 0.10 to 0.13 ms | 0.13 to 0.15 ms |
| All displayed scores of 2,000 rounds | 0.10 to 0.13 s | 0.08 to 0.09 s |
| Stored bytes per report | 41 | 52 |

`score_dropped` is computed on the event loop, where the exact best round would take time in proportion to the rounds.
It compares with a geometric sample of the earlier models and with those that `keep_best` ranks first. Its thresholds
are a judgment, and were not fitted to real training curves.
