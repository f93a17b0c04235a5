# A full peer could not vote for or apply the `retention` that frees it

Found by a model acting as tester of the data path and disks.

| Symptom | Cause | Fix |
|---|---|---|
| With one other site stopped, the change never committed. | Its entry keeps the newest model, which the full peer had no room for. | An entry that changes `retention`, and neither the model nor the members, is voted on without the model, like a decision. A majority of the same members stored that model in an earlier round. |
| After about 115 rounds the full peer's ledger stopped, so it never learned of the change. | Entries used up the reserve. | Once half of the reserve is gone, the peer refills it by deleting old models that a majority of the other members has just verified. |
| It then failed to restart. | The log had grown into the reserve, and the start needed that space again to copy it. | A write checkpoints before it takes from the reserve, and the last 1 MiB is left to the start. |

Pruning by an approved but uncommitted policy was not chosen, because an approval can be withdrawn. Keeping a spare model's space does not help if another program fills the disk.

The first version also exempted round 1. A tester committed such an entry while only one founder had the initial model, and lost it with that disk. Round 1 now always needs its model.

**Another change blocked it.** A model acting as tester suspected that a change of members could, and the simulator showed it for a pause too. The leader proposed the earlier change although the full peer could not store its model, and voted. Every later ballot had to repeat that entry, so `retention` never got one. A leader now proposes an entry without updates only if a majority holds its model or has room, or if it needs no model. A change of members waits for the entry after `retention`. Such a waiting change has no `deferral_reason`.

**Still open.** A tester stopped the third site between the second site's vote for a merge and its own. That merge may have been committed, so it must be decided before any change, and the full peer must store its model to vote. It can make room only by deleting a copy, and with a bare majority online no copy is known to be surplus. The round waits for the absent site, or for the space of one model, and `undecidable_round` now names both remedies. Three ways around it were examined, and each breaks a promise. A vote without the model commits it with one copy if the absent site never stored it. A deletion leaves an old model with one known copy. Another entry, or a decision in that position, forks the round if the absent site has voted. A fourth was not built: while all members are online, a full peer could withdraw a surplus copy, and delete it only for such a vote. It would give up a copy on every full disk, and still stall after a restart of that peer.

**Cost.** For such an entry, the majority that holds the entry may differ from the one that holds the model. Each still survives any minority. The simulator's durability check counts them separately for these entries, as the history checker does for all. A full peer gives up copies above the majority, and downloads them again when it has room.

**Tests.** `tests/simulator/test_full_disk.py`, `tests/storage/test_reserve.py`
