# Outbound-only sites cannot report scores while two members are offline

**Found by** a model acting as tester of large studies.

**How it showed.** With several groups and the first two open-port members stopped, outbound-only sites got `no_quorum` for every evaluation, although 66 of 68 members were online.

**Cause.** The shared relays were always the first two members with an address.

**Fix.** A relay whose dial fails does not count, so all sites move on to the same next ones, among the first 64 with an address (`Peer._list_shared_relays`).

**Cost.** While relays are offline, such a site keeps dialing them and further ones, up to 64 members. Not measured.

**Test.** `test_outbound_only_sites_report_while_the_first_relays_are_offline` in `tests/simulator/test_score_copies.py`.
