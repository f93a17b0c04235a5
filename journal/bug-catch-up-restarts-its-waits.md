# A catch-up took many rounds, or never ended

Found by models acting as testers of recovery, the core and the disks.

| Symptom | Cause | Fix |
|---|---|---|
| With `keep_last = 1` and rounds of 0.5 s, a restore took 4 to 6 rounds. | Each refusal of a pruned model doubled the delay of that source, which then also held back the request for the next model. | A refused download of a pruned model is replaced at once, and its successor clears the delays. |
| With several groups and rounds of 0.2 s, a member whose neighbor was offline or outbound-only stayed behind for hundreds of rounds. | A download waited one heartbeat for a neighbor, and each round replaced it. | Without a linked neighbor it does not wait, and a replacement inherits the time already waited. |
| One unreadable sector in the newest model blocked the catch-up. | Reading the base of a delta raised a plain `OSError`, so the same delta was requested again. | That read invalidates the base, like any other. |

**Cost.** A member that is behind asks sooner after a refusal, and sooner dials holders that are not its neighbors. Not measured.

**Tests.** `tests/simulator/test_fast_catch_up.py`, `tests/simulator/test_read_errors.py`
