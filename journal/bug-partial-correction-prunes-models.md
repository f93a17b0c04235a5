# A correction of one retention key drops the others

**Found by** a model acting as tester of proposals, as a lead. Reproduced in the simulator.

**How it showed.** Under `keep_best` by `auc`, a site proposed the metric `loss` with the mode `max`, and then only the mode `min`. That replaced the whole first approval, so the site approved keeping the lowest `auc`. Correcting `keep_last` alone dropped a `keep_best` or `keep_every` of the same command, and correcting a key of `training` dropped a wider `keep_last`.

**Cause.** An approval covers a whole proposal, and nothing checked what the request leaves of it.

**Fix.** A request is refused if it replaces an approval, and its policy could prune a model that both in order would keep. The error names the omitted keys. The request cannot show whether they still hold: `mode=min` may mean either metric. A correction that drops only a narrower policy is accepted.

**Rejected.** Adding the omitted keys would give one command different IDs before and after the mistake is applied, and split its approvals. Approving the remainder separately lets either part apply alone.

**Cost.** The mistake keeps the site's approval until the complete command or a withdrawal. A site that never approved the first proposal gets what its own command says.

**Tests.** The first two of `tests/simulator/test_setting_requests.py`.
