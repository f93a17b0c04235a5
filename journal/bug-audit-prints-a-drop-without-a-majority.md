# The audit printed a `study drop` that could never apply

**Found by** a model acting as tester of the entries after a finish.

**Symptom.** A consortium's finished study had two sites, and the one that withdrew its consent had left. `audit --without` printed `study upgrade` and `study drop`. Both need a majority of the study, so the affected model stayed, although `study delete` works without that site.

**Cause.** The audit chose `study drop` whenever the newest model was unaffected.

**Fix.** If the study's members that remain in the consortium are no majority, the steps export the newest unaffected model and delete the study's models.

**Test.** `test_printed_steps_export_and_delete_if_the_remaining_sites_are_no_majority` in `tests/cli/test_withdrawal_steps.py`, in formats 5 and 6.

**Cost.** The audit reads only the disk. In format 6, a removed key that still runs restores the majority within seconds, and an audit during those prints the wider deletion. A note says to repeat it then.
