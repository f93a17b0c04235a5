# A former member kept relays and large frames

- **Found by** a model that read the code for the list of known bugs.
- **Symptom:** a removed key could still make each member buffer frames of 128 MiB, have them forwarded to every other member, and read which members are connected.
- **Cause:** a link had one flag for all rights, and a former member needs some of them for its handover. That was thought to include relays. It does not: one member fetches its models, surveys the others' copies and takes its scores.
- **Fix:** only a member's or a joiner's link is relayed, gets the list of neighbors, and may send more than 1 MiB while no call waits for its reply. A removed site gets one empty list, so that it stops routing through the member.
- **Sibling:** the frame limit was never lowered when a joiner lost its approval.
- **Rejected:** treating the key as unknown. A slow download from it would then time out in the middle of a frame, and other unknown keys could evict its link.
- **Cost:** a leaver's scores travel in batches of 128. An outbound-only leaver's models reach other outbound-only sites only after a member with an address has stored them. A large reply to a cancelled call can close the link, which is then dialed again.
- **Limit:** like an unknown key, a former member can send a large frame while a member calls it, for example to compare ledgers.
- **Tests:** `tests/simulator/test_former_members.py`. They replace an expected failure that required the key to become unknown after 200 rounds.
