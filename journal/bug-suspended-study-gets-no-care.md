# A suspended study got no start check, scrub, repair or warning

Found by models acting as testers of the operator's tools, of the consensus and of the record of requests.

**Symptoms.** A finished study of a consortium lost its final model through deletions at one site after another, while monitoring passed. A restored site exported a model of round 2 as that of round 6. Sites that moved in turn left the study without voters, and the recovery from a lost witness skipped it.

**Cause.** `suspended.json` decided whether the peer runs. Each fault that only a running peer finds needed its own exception there, and only two had one.

**Fix.** The file is now a summary for display, and its exceptions are deleted.

- `api/study_checks.py` runs each suspended study once after a start, four at a time. It then scrubs one study after another.
- Such a peer is passive, and stops as soon as it has no work. If it lacks a retained model or the record of its disk, it resumes the other members at once.
- A peer that lacks a retained model or file is never suspended, even if no member has it. So a copy from a backup is found within five minutes, as the manual says.
- The summary keeps the last warnings for `status`, `status --check --no-verify` and `/metrics`. The check fails until every study has run.
- A peer that needs the members also sends `ResumeRequest` to those that are not its neighbors, because with several groups the neighbors are no majority.

**Rejected.** Running each study every five minutes would read the newest model of 100 studies of 800 MB at 270 MB/s. The site's scrub instead has the rate of one running study. Keeping a checked peer for the usual 30 idle seconds would run all of a site's studies at once.

**Cost.** A site with 100 finished studies of a tiny model answers after 1 s, has run them all after 8.4 to 8.8 s and 8 s of CPU time, and peaks at 99 MB (three starts on three shared cores). After a move, each study needs the members, and all have run after 122 s (one start). Each start also reads every final model once. A first version took 121 s for every start, because a peer counted itself as a member that is still downloading.

**Tests.** `tests/consortium/test_suspended_studies.py`. `test_finished_study_is_suspended_resumes_on_demand_and_can_be_deleted` asserted that a restart does not run the study. It now asserts that the restart resumes no other member.
