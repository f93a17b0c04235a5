# A readmission waited for shared relays whose disks had stalled

- **Found by** a model acting as tester of the core.
- **Symptom:** with several groups and both shared relays' volumes frozen, an outbound-only former member stayed `removed` for 30 rounds after a majority had approved its readmission.
- **Cause:** a relay counted as usable once it announced its neighbors (bug-stalled-relays-cut-off-outbound-sites.md). Since bug-full-relay-blocks-handover.md, a former member gets that list again, but no heartbeat that reports a stalled disk. So it dialed no third member.
- **Fix:** a relay counts only while the site receives its heartbeats, or for one failure timeout after the link opens. The rights of a former member are unchanged.
- **Cost:** with several groups, a running former member dials two more members per failure timeout, up to 64. A member dials one more for each shared relay whose heartbeats have expired on an open link.
- **Test:** `test_former_member_replaces_relays_whose_disks_cannot_store_its_readmission`; all three seeds fail without the fix. It now also restarts the readmitted site.
