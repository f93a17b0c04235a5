# A wiped outbound-only site never found the members

Found by a model acting as tester of the manual's caveats.

**Symptom.** After the founders with an address had left, an outbound-only site that lost `data/` stayed at round 0.

**Cause.** Nobody dials such a site, and it knew the later members' addresses only from `data/`.

**Fix.** It keeps up to eight current addresses in `seeds.txt` in the site directory, and dials them like `seeds`. Only a ledger that has caught up replaces them.

The first version left out every founder's address. A tester replaced the founders' keys at the same addresses, where the genesis expects the old keys. Now only a founder's own key and address are left out.

**Remaining.** A site that is restored from its key alone, or that was away while all of those members left, cannot know any address. It needs `join --seed`.

**Cost.** One more file in the site directory, which is written when the addresses change, and up to eight more addresses to dial. Not measured.

**Test.** `tests/faults/test_stored_seeds.py`
