# Each standalone study spent the whole privacy budget

- **Found by** a model that listed the limits in the manual.
- **Symptom:** two standalone studies with one `data_set` each granted a site its whole budget. So did two successors of one study: with 10 steps in the budget, they granted 13 in all.
- **Cause:** the account is in the study's ledger, and standalone studies share neither a ledger, a key nor a site directory.
- **Fix:** a site's peers add up their totals in one locked file of their user (`peer/local_privacy_accounts.py`), before each reservation. Studies are related by their `data_set`, which a successor keeps. The ledger's format is unchanged, because the signer computes epsilon.
- **The default data set** first identified no records, so that unrelated experiments would not spend one budget. But then the default settings renewed the budget without any sign. Now `default` is an ordinary name, as in a consortium, and the search through predecessors is deleted. A study with other records names its own. Requiring a name at the founding was rejected, because it would not cover the running studies.
- **The refusal** first gave no cause, as a model acting as tester of privacy found: a second study granted no step while its `status` showed epsilon 0. The error and the peer's log now name the other studies' steps.
- **Consortia** use the file too, since a standalone study beside a consortium's got a second budget. One record per study with its predecessor was rejected: a consortium's study inherits from the data set's last study and not from its model's, so steps would count twice. Its studies of one data set are therefore one account.
- **Open,** with an expected failure: a site under another name, user or machine. The keys differ, and one user may run several sites, so nothing links them. A lost file loses the other studies' spending, but never that of the study's own ledger.
- **Cost:** one more synced file per reservation. Running studies without a `data_set` share one budget from their next reservations on. Their peers need a writable state directory, which a container must mount.
- **Tests:** tests/faults/test_local_privacy_accounts.py
