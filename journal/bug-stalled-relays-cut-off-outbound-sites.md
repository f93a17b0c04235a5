# Outbound-only sites kept relays whose disks had stalled

- **Found by** a model acting as tester of the core.
- **Symptom:** 7 sites with `max_group_size = 3`, of which three have a port. After the volumes of the first two froze or failed, a healthy site stayed `no_quorum`, and once the whole study stalled.
- **Cause:** a shared relay counted as usable while its link was open, but the router sends nothing through a suspected member. So the site never dialed the third member.
- **Fix:** a suspected member, or one that reports a stalled disk, does not count as a shared relay.
- **Cost:** one more link per outbound-only site for each such relay.
- **Test:** `test_outbound_only_sites_replace_relays_whose_disks_have_stalled`. The tester's script passed once with frozen and once with failed volumes.

## The only member with a port

- **Found by** the same tester, as a lead.
- **Symptom:** if that member's disk hung or failed, rounds stalled although all others were online and reported `ready`.
- **Cause:** the others suspected it and so stopped using it as a relay, although relaying needs no disk.
- **Fix:** a member that is suspected only for its disk relays if no other neighbor can. The cost is none.
- **Test:** `test_only_member_with_a_port_relays_while_its_disk_is_stalled`; all six cases fail without the fix.

## A joiner

- **Found by** a model acting as tester of the fixes for stalls.
- **Symptom:** with the same two stalled relays, an approved outbound-only joiner stayed at round 0 with `not_approved`, while the study went on.
- **Cause:** the relays could not store the approval, so they sent the joiner no heartbeat that reports their disks. Their links were open, so both counted.
- **Fix:** a relay that sends no heartbeats on a link older than a failure timeout does not count. Only a member that treats the site as a participant sends them, so this also covers a restart after the admission.
- **Failed attempt:** a first version exempted former members, which left the same hang for a readmitted key.
- **Cost:** with several groups, an unapproved joiner or a former member dials two more members per failure timeout, up to 64.
- **Test:** `test_joiner_replaces_relays_whose_disks_cannot_store_its_approval` and `test_former_member_replaces_relays_whose_disks_cannot_store_its_readmission`; all cases fail without the fix.
