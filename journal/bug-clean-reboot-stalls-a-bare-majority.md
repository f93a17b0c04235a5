# A clean reboot stalls a bare majority (open)

Found by a model acting as tester of the manual's caveats.

**Symptom.** Of three sites, c is in maintenance, and b reboots after SIGTERM. Rounds stall with `unconfirmed_disks` until `confirm-disk` runs at b.

**Why it stays.** The proposed fix lets b leave its final vote sequence with a, which confirms the disk once. But b cannot know at SIGTERM whether a reboot follows, so it must choose:

| At SIGTERM | Result |
|---|---|
| b keeps its marker | b can restart, commit with c while a is cut off, and be rolled back and rebooted. It then shows a the same disk as after a clean reboot, and a and b fork the round. |
| b deletes its marker | b votes again only through a. Stopping all peers and starting a majority, as in an upgrade, then stalls, and so does a restart of b while a is away. |
| b keeps its marker, and revokes the record at a before it votes | The same stall while a is away |

The first is unsafe, and the others move the stall from reboots to plain restarts, which are more common. No variant was built. The warning and its remedy are correct, and the README now says "a majority of voters".

**Cost.** No code changed. The stall lasts until `confirm-disk` runs at b, or c returns.

**Test.** `test_bare_majority_resumes_after_a_clean_reboot`, which is expected to fail.
