# The deletion after a withdrawn consent dropped unaffected models

**Found by** a model acting as tester of the withdrawal's steps.

**Symptom.** The audit's steps deleted every older model of a study that continues. If a later joiner's base model was affected, they could also delete the base model that another site's withdrawal needs. A finished study lost all of its models, even if its final one was unaffected.

**Cause.** Only the retention policy deleted models, and no policy keeps round 1 and drops round 3.

**Fix** (ledger format 6). `DropModels` names the rounds, and `study drop` proposes it, also after the finish. The audit prints that one command, after `study upgrade` in format 5. The narrowing of the policy and the search for a `keep_every` are deleted.

**Tests.** `test_deletion_drops_exactly_the_affected_models` in `tests/ledger/test_lineage.py`, and `tests/cli/test_withdrawal_steps.py` on real peers.

**Cost.** A study of format 5 must upgrade before the deletion, so its members need the new release, or are excluded.
