# After two pooled statistics, no leader could send the round's entry

Found by a model acting as tester of the limits.

**Symptom.** 12 sites on links of 20 Mbit/s pooled two statistics of the documented size. No round committed again, and the leaders sent 7 GB in ten minutes.

**Cause.** An entry repeats its round's decisions, here 8 MB. The leader sent all of it to every member, and again after each half failure timeout. Its heartbeats waited behind those frames, so it was deposed, and the next leader started over.

**Fix.** Wire protocol 8 omits the decisions that the receiver has, and names them by the hash of the last one (`replica/directives.py`). That covers the directive, the accepted entry that a new leader fetches, and the reply to a catch-up. The voter restores the entry before it validates and signs it, so the values of the consensus are unchanged. A member that lacks more than the last decision ignores the directive until it has fetched them.

The decisions themselves had the same fault, when all sites submitted at once: each could have 1 MiB, whatever the number of copies. A decision now takes no further batch once its copies exceed 1 MiB together, unless that leaves less than 512 bytes for each member.

| One run each, on three cores, at 20 Mbit/s | Whole entries | Omitted decisions | Also smaller decisions |
|---|---|---|---|
| 12 sites: the round after two statistics | Never | 2.3 s, 2 MB | Not run |
| 24 sites at once: one statistic of 4 MB, whose copies need 37 s | Not run | 115 s | 52 s |
| Their next round | Not run | 24 s, 10 MB | 4.2 s, 4 MB |

**Not done.** A repetition is still queued while the first copy is unsent, and a large control frame still delays a heartbeat. Both are now bounded by one decision's copies. One site's command cannot be split, and its copies can have 4 MiB together.

**Cost.** Many large commands take more decisions. A peer of protocol 7 still gets whole entries, and sends them as leader.

**Tests.** `tests/simulator/test_large_entries.py` and `tests/protocol/test_directives.py`
