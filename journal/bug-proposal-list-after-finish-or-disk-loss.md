# The list of proposals was wrong after the finish and after a disk loss

- **Found by** a model acting as tester of the core.
- **Symptom:** a finished study asked for approvals that it refused. A wiped peer without a majority answered with an empty list, despite its acknowledged approval.
- **Cause:** `GET /v1/proposals` checked neither the finish nor the recovery.
- **Fix:** after the finish, a proposal needs no approval and has the finish as its `deferral_reason`. It stays listed, because an approved joiner can read the ledger until a withdrawal. A disk that may lack records answers 503 until the peer has caught up.
- **Second find,** by another such tester: the catch-up precedes the read of the records, and needs no majority in a finished study. A restored site there listed an approval that it had withdrawn. A member now waits for that read, as it does before it signs.
- **Cost:** an unapproved joiner also gets 503 instead of an empty list. So does a rebooted member of a finished study, until enough members run or it runs `confirm-disk`.
- **Tests:** `test_finished_study_lists_a_proposal_without_asking_for_approvals`, `test_wiped_peer_lists_no_proposals_before_its_recovery`, `test_restored_peer_of_a_finished_study_lists_no_withdrawn_approval`
