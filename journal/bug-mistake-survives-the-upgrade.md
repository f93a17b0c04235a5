# A corrected mistake of 0.3.0 survives the upgrade

**Found by** a model acting as tester of the proposal fixes.

**How it showed.** `keep_last=1` stayed pending if its correction had restored the genesis value, together with other keys or as a whole number for a float. Approving all then pruned models. By the same cause, a `finish` that was corrected with `pause` stayed pending, and so did a revert that was corrected with another.

**Cause.** The keys were guessed from the state, which has only hashes of the changes of format 3. The entries have the keys, but a proposal's ID depended on the result, and a peer that starts at a checkpoint lacks them.

**Fix.** In a study founded before format 4, every new setting, revert and `finish` is marked as deliberate, so no ID depends on the entries. An unmarked one ends if an entry of format 3 concerns its subject, unless it is a revert to a round after that entry. A peer that still fetches entries defers it. A repeated command approves the unmarked proposal while that is pending.

**Rejected.** Ending all proposals of 0.3.0 would lose approved changes and unpin the models of pending reverts.

**Cost.** Such a proposal must be repeated even if it followed the entry, because nothing shows that. The local snapshot has one more field, and is rebuilt once.

**Follow-up.** Such a proposal now stays pending, and is never applied (`bug-upgrade-ends-protective-proposals.md`).

**Tests.** `tests/ledger/test_restored_settings.py`.
