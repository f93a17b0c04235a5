# The only member with an address leaves, and the study stalls

**Found by** a model acting as tester of the manual's caveats.

**How it showed.** With two outbound-only members, the third removed itself. No proposal could commit afterwards.

**Cause.** The leader counted the next members that it heard, and not whether they could reach each other.

**Fix.** A change of members waits, with a `deferral_reason`, until an online next member has an address, unless one member is left (`protocol/changes.py`).

**Cost.** That member cannot leave until another one has an address.

**Test.** `test_last_member_with_an_address_stays_until_another_has_one` in `tests/simulator/test_proposal_requests.py`.
