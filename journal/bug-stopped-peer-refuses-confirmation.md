# In a finished study, `confirm-disk` refuses a stopped peer that it accepts when running

**Found by** a model acting as tester of the core.

**Cause.** No entry of a finished study records a replaced disk. Only the running peer could confirm that disk's records after a reboot.

**Fix.** The command does the same for a stopped peer, under the same condition: only reboots and moves have happened since the disk read all records.

**Test.** The first one of `tests/simulator/test_proposal_interactions.py`.

**Cost.** None.
