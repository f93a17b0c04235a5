# A withholding member delayed a round beyond its drop, and then a second round

- **Found by:** a model acting as tester of [the fix for short pauses](bug-short-pause-excludes-a-site.md), in the simulator only.
- **How it showed:** one of five members withheld its chunks, with `close_early` and rounds of 30 s. Some rounds took 57 to 60 s, although its update was dropped after 41 s. After a pause of 2.6 or 2.8 s, the next round sometimes took another 41 s.
- **First cause:** the withholding member gathered the model first, and so was its only holder. The others took the owner's chunks from it, because their requests to the owner had failed during the wait. A hedged request went only to holders, so they waited for the call's timeout. Release 0.5.0 has the same scheduler.
- **Second cause:** the fix for short pauses excused a source for the whole round, even if it sent heartbeats and no chunk for 40 s after its pause.
- **Fix:** if every holder's request is stalled, the chunk is requested from its owner again. A probe that starts over a failure timeout after the pause counts as evidence again.
- **Test:** `test_withholding_member_delays_one_round_until_its_drop_despite_a_pause` fails without either change.
