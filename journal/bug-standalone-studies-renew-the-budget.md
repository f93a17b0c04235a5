# Each standalone study spent the whole privacy budget

- **Found by** a model that listed the limits in the manual.
- **Symptom:** two standalone studies with one `data_set` each granted a site its whole budget. So did two successors of one study: with 10 steps in the budget, they granted 13 in all.
- **Cause:** the account is in the study's ledger, and standalone studies share neither a ledger, a key nor a site directory.
- **Fix:** a site's peers add up their totals in one locked file of their user (`peer/local_privacy_accounts.py`), before each reservation. Studies are related by a named `data_set`, or by a common predecessor. The ledger's format is unchanged, because the signer computes epsilon.
- **Rejected without a prototype:** treating all studies without a `data_set` as one data set. Every unrelated experiment of a user would then spend one budget for good.
- **Open:** unrelated studies without a `data_set`, a site under another name, user or machine, and a standalone study beside a consortium's. A lost file loses the other studies' spending, but never that of the study's own ledger.
- **Cost:** one more synced file per reservation in such studies. Their peers need a writable state directory, which a container must mount.
- **Tests:** tests/faults/test_local_privacy_accounts.py
