# Above 64 members, a voter verified only 64 signatures

**Found by** a model reading the code for the list of known bugs.

**Symptom.** With 500 members, a voter accepted a proposal with one forged update signature. A catch-up, `verify` and `audit` would refuse the committed entry.

**Cause.** The driver verified a random sample, to save time.

**Fix.** The sample is removed.

**Cost.** With 1,000 members, a whole entry and its certificate take 0.1 CPU seconds at each voter. A secure round verifies its list twice.

**Test.** `tests/ledger/test_signature_checks.py`.

## Attestations let two faulty members commit an invalid signature

**Symptom.** 0.5.0 replaced the sample by [attestations](thousand-peers.md#signatures). Above 128 members, a voter skipped a group's signatures if two members had attested them. If both were faulty, and the leader too missed the invalid signature, the entry committed, and `verify` and every catch-up refused it.

**Fix.** The attestations and their model are deleted. Each voter verifies every signature, with the [key tables](approvals-at-scale.md#key-tables) that did not exist when attestations were chosen. Their fields keep their positions in the messages, and are ignored. A voter of 0.5.0 still trusts them under a leader of 0.5.0.

**Rejected, not built.** More attestations per group only raise the number of faulty members that it takes.

**Cost.** CPU time to validate an entry with 1,000 updates, seven runs each on one core:

| Version | Milliseconds |
|---|---|
| Attestations for every group | 8 to 11 |
| libsodium for every signature, as after late attestations or without the native module | 70 to 83 |
| Key tables | 29 to 34, after two first validations of 93 and 115 |

No round of 1,000 peers was timed.

**Test.** `test_voter_ignores_the_attestations_of_a_leader_of_protocol_7` fails without the fix.
