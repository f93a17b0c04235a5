# A removed site listed applied proposals as pending

- **Found by** a model acting as tester of the core.
- **Symptom:** `proposal list` asked for one more approval of a pause that the members had applied.
- **Cause:** a former member gets no further entries, and the list did not check the membership.
- **Fix:** in the states `leaving` and `removed`, the request gets `not_member`, and the dashboard says that the proposals are not known.
- **Cost:** a program that lists proposals at such a site gets 403.
- **Test:** `test_removed_site_lists_no_proposals`
