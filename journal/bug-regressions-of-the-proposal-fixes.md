# Regressions and gaps of the fixes for proposals and records

**Found by** a model acting as tester of the fixes in `bug-remainders-of-the-proposal-rules.md`.

| How it showed | Cause | Fix |
|---|---|---|
| In a finished study, `confirm-disk` accepted a restored disk, and a corrected score was lost. | It sufficed that any earlier incarnation had read all records, and the backup held that mark. | A start carries the mark to the new incarnation only after a reboot or a move, in the same write. The check for a running copy comes first. |
| A member removed itself, and was readmitted without a request. | Two sites had once corrected its removal with `member add`. Its own removal had the same ID, so both renewed the correction. | An addition that was in effect is never renewed. |
| `finish` discarded a majority's deferred removal that the member had approved too. | It skipped every removal with the member's approval. | It skips only one without a majority. |
| A mistake of 0.3.0 survived the upgrade if its correction restored the genesis value. | Only the genesis and the current settings were compared. | The generations are also searched for the hash of a change to the current values, of the proposal's keys or of one of them. |
| A member's deferred removal of itself made a majority's setting get 422. | The check for incompatible changes counted it. | It counts only if the next entry can apply it. |
| Two concurrent requests approved settings that exclude each other. | That check ran before the lock. | It runs under the lock. |

**Cost.** If a majority removes a member after one site has corrected that removal, the site must repeat `member add`. A setting that overtakes a deferred removal can make that invalid; `proposal list` says why. The data directory has one more optional value.

**Follow-ups.** The search for hashes was replaced (`bug-mistake-survives-the-upgrade.md`), and corrections now expire (`bug-corrections-are-lost-or-outdated.md`).

**Tests.** `tests/simulator/test_proposal_interactions.py` and `tests/ledger/test_restored_settings.py`.
