# An outdated member set forked the study

Found by models acting as testers of the core and of forks.

**Symptom.** A sole founder was restored from an early backup after the study had grown. It recorded its own disk and committed a second model for every round, without a warning. The same happened with a removed site's backup beside a wiped member, with an intact member that had missed the growth, and with the original of a moved founder. If the branches knew each other, the healthy majority stopped as `forked`.

**Cause.** An all-member ballot counted every disk that was not known to have lost state, because fewer than a majority may lose state. That holds for the current members. A peer cannot know whether its ledger's members are current. A copy could not be told from a reboot, and ledgers were compared only with known keys.

**Fix.**

- An all-member ballot needs ordinary voters that intersect every majority, unless every other disk was only rebooted and no vote is skipped (`consensus/proposer.py`).
- A start without a marker compares the identity of the files with the stored one (`storage/identity.py`). The database's inode and birth time were not enough: `cp -a backup/. site/` keeps both. An empty stamp file adds its change time, and [is renewed](bug-partial-restore-passes-as-a-reboot.md). A directory of format 3 has no identity, and counts as a copy.
- A peer that sees no majority of voters waits one failure timeout after its start, or three while any key claims later records. Later members redial within that time.
- Ledgers are compared with unknown keys too, by bisection, and the key that revealed a fork is sent the proof. So both branches stop, whichever is longer.

**Cost.** `confirm-disk` is needed if more than half of the disks are untrusted and one of them is empty or a copy, or a voted model is lost: a majority is moved or founded by copies, or a power loss of all also destroys a disk. `cluster up --confirm-disks` does that for several hosts. `chown`, `chmod`, a relabelling or a hard link of `data/stamp-*` makes the next reboot count as a copy. Recovery from a power loss of all takes one failure timeout longer.

**What remains.** In each case, every disk and message equals that of an execution that must make progress, so no rule can separate them. All need the later members to stay unreachable for the wait above.

| Fork | Execution that looks the same |
|---|---|
| Every voter of an earlier certificate is rolled back below the file system and rebooted, and the other members of that round are no newer. | A power loss of all members in that round |
| Of an earlier round with an even member count, exactly half run the originals of moved directories, and the other voters have lost state. | That half has run all along, and the others replace their disks. Refusing it would stop a study of two at each disk replacement. |
| A snapshot that restores memory is resumed without `--restored`. | A pause. The marker, the clocks and the process are all inside the snapshot. |
| `confirm-disk` is run on a restored disk, or beside a copy. | The true statement. It is refused whenever the marker, a witness or a certificate contradicts it. |

**Tests.** `tests/simulator/test_outdated_ledgers.py`, `tests/storage/test_copies.py` and `tests/consensus/test_ballots.py`. In the model check, `grown`, `grown_3`, `removed` and `moved` fork without `COPY_IS_DETECTED`, and `ORIGINALS_ARE_NO_HALF` shows the second row. Each random schedule that changes the members ends with a restore of all founders, which catches the planted bug `copy_counted_as_reboot`. The old assumption that a majority of copies votes by itself was in several tests, which now run `confirm-disk`. The tester's script for the moved original ends at the refusal.
