# Rolling upgrades

## Problem

Up to 0.4.0, peers connected only with equal protocol versions, and a leader wrote the newest format of its release. Every release therefore split a study in two, and no round committed while neither half had a majority. Merely accepting the connection is not enough: hashes cover the re-encoded value, so an old peer that drops an unknown field computes another hash. [spec/upgrades.md](../spec/upgrades.md) has the resulting rules.

## Decisions

None of the rejected options was built.

| Question | Choice | Rejected |
|---|---|---|
| Which protocol do two peers speak? | One encoding that both decode: fields are only appended. | A version per link. Relays forward bodies unchanged, and a broadcast is encoded once, so a link's version says nothing about the receiver. |
| Who switches the format? | A majority's proposal | The leader, once all statuses support it. That would end the return to the previous release without anybody's decision. |
| The format of the upgrade's entry | The old one | The new one. An outdated peer could not verify its certificate, and would have to trust a message that tells it to stop. |
| What does an outdated peer do with that entry? | It exits before it stores it. | Storing it first. The old release would then hold a state whose rules it lacks, and every offline command would need a guard. |
| How does the leader know that an offline member is ready? | From its approval, which an outdated release refuses to give | A command with each site's versions. It would cost a decision at each upgraded site's first start. |
| The data directory's version | That of the study | That of the release, as before. A site could not return after a bad release. |
| Does a waiting upgrade delay `finish` or a join, as other waiting changes do? | No | It can wait for weeks, and neither depends on it. |

## Found while designing the second build

- Settings were validated in the release's newest format. A new release would have accepted a new key that the old peers refuse. They now follow the state's format, and the upgrade's own entry follows the old one.
- One reply could hold the upgrade and later entries. A new enum value in those makes the whole reply undecodable, so the outdated peer would never see the upgrade. A reply now ends there.
- An undecodable message closed its link, also a relay's. An outdated peer needs its links to fetch the upgrade.

## Test

`tests/faults/test_rolling_upgrade.py` runs real processes of both builds. Seven sites train, one is killed, and the other six restart with the new build one at a time. The upgrade waits for the seventh until a majority excludes it. That site then starts with the old build, exits with `upgrade_required`, and rejoins with the new one. Every entry merges updates, except that the test allows the upgrade's own entry to have none.

The second build is derived from the first, so it cannot show an incompatible edit of an existing record. From 0.6.0 on, the same test should also run against the released 0.5.0.
