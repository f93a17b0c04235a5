# A join, the last round or a resume cancels an approved change

**Found by** a model acting as tester of the core. It showed the first case on real peers, and read the others in the code.

**How it showed.** Two of three members approved the replacement of a stolen key and the addition of a site. The new site came first, the majority grew to three, and the replacement silently lacked it. A revert that was approved during the merge of round `max_rounds` was never applied. `resume` could precede a deferred revert. One site's 256 proposals blocked its own removal.

**Cause.** The leader selected each approved change without regard to the deferred ones.

**Fix.** An addition waits while it would cost a deferred change of another kind its majority, and `resume` waits for a deferred revert (`protocol/changes.py`). In the last round, a revert replaces the merge. Removals and replacements do not count against the limit.

**What remains, and why.** A removal, a replacement or another addition can still cost a deferred proposal its majority. Making those wait would let an absent joiner delay the removal of a stolen key, and keeping the old majority would apply a change that the present members have not approved. The approvers' running peers warn with `proposal_waiting`. Once the last round's entry is proposed or its masked list is decided, a revert is refused.

**Tests.** The tester's script waits for the addition to come first, so its setup is now invalid. The tests of additions, the last round, the warning and the limit in `tests/simulator/test_proposal_requests.py`, and `test_resume_waits_for_a_deferred_revert`.
