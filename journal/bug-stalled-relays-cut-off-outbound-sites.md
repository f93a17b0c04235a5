# Outbound-only sites kept relays whose disks had stalled

- **Found by** a model acting as tester of the core.
- **Symptom:** 7 sites with `max_group_size = 3`, of which three have a port. After the volumes of the first two froze or failed, a healthy site stayed `no_quorum`, and once the whole study stalled.
- **Cause:** a shared relay counted as usable while its link was open, but the router sends nothing through a suspected member. So the site never dialed the third member.
- **Fix:** a suspected member, or one that reports a stalled disk, does not count as a shared relay.
- **Cost:** one more link per outbound-only site for each such relay.
- **Test:** `test_outbound_only_sites_replace_relays_whose_disks_have_stalled`. The tester's script passed once with frozen and once with failed volumes.
