# A hung peer keeps revoked code running

**Found by** a model acting as tester of the fix in `bug-revoked-code-keeps-running.md`.

**How it showed.** With a paused peer and no agent, the trainer ran for 30 s after `code revoke --hash`.

**Cause.** The command notified the peer, and requested the stop only after that request's timeout.

**Fix.** It requests the stop first. The trainer then ends at once, and only the command waits for the peer.

**Test.** `test_revocation_requests_the_stop_before_it_contacts_the_peer` in `tests/agent/test_revocation.py`.
