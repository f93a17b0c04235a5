# A poorly connected leader left out healthy members, or stalled the study

A model acting as tester of the core saw the first symptom under partial partitions, and read the other two in the code. All three reproduced in tests.

| Symptom | Cause | Fix |
|---|---|---|
| In its turns, a leader recorded a member as `offline` that all others heard. If `min_updates` needed that member, the round never ended. | A route has one relay at most, and a leader kept its ballot while it heard any majority. | Heartbeats say whom the sender hears, now also with one group. A leader resigns if it has had no route for one failure timeout to a member that most of its group hears. |
| A leader that failed during a deadline extension doubled it, or the entry omitted it. | Only the leader's planner knew of it. | The directive names the awaited peers, and the successor continues from when it first saw them. |
| After two members swapped addresses, an outbound-only site dialed only one of them. | The dialer skipped an address whose last owner was linked, and expected only the first of two members with one address. | It dials for each missing member of an address in turn. |

**Limit.** In a ring no member reaches all others, and every leader would resign. So only a round's first three ballots do, and later ones only if the round cannot merge. A member that the fourth leader cannot reach, or that a leader lost less than a timeout before the seal, is still `offline`, which the manual defines as the leader's view.

**A gap in the first fix.** A model acting as tester of the fix stalled a study of two hubs, each with two sites that only it can reach: only half of a leader's members heard the other side. A stalled leader now resigns if any online member hears the missing one.

**Endless resignations.** If no member reaches `min_updates` sites, the leaders resign in turn until the partition ends: 20 ballots in 200 s in a simulated ring of six. That stays, because it is the search for a leader that does. There, a lower `min_updates`, a removal and a revert each committed within 1.5 s, and the round within 0.5 s of the partition's end.

**A gap in the second fix.** A successor that had restarted during the extension counted it from its own start, so an extension of 20 s took 31 to 32 s. Heartbeats now carry the extension and its age, and a new leader takes the earliest.

**Cost.** One byte per member in a heartbeat's report, and the awaited keys in each heartbeat of an extended round. In a partial partition, each resignation takes one failure timeout.

**Tests.** `tests/simulator/test_partial_partitions.py`, `tests/transport/test_dialer.py`
