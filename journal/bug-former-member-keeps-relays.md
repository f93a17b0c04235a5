# A former member keeps relays and large frames (open)

- **Found by** a model that read the code for the list of known bugs.
- **Symptom:** a removed key can still make each member buffer frames of 128 MiB, have them forwarded to every other member, and read which members are connected. It reads no entry or model after its last round.
- **Cause:** a former member needs these rights for its handover, which it may do at any later time. The ledger does not record the end of that handover.
- **Failed attempt:** only members and joiners were relayed, and a former member could send over 1 MiB only while a call waited for its reply. That lost the handover if the relay's disk was full (bug-full-relay-blocks-handover.md), which is worse, so it was undone. The frame limit cannot stay by itself, because a relay does not know which forwarded calls wait for a reply.
- **Rejected:** treating the key as unknown. A slow download from it would then time out in the middle of a frame, and other unknown keys could evict its link.
- **Not tried:** relaying only heartbeats, surveys and the replies to forwarded requests, of which each relay would keep a table.
- **Fixed sibling:** the frame limit was never lowered when a joiner lost its approval.
- **Tests:** two expected failures in `tests/simulator/test_former_members.py`.
