# A peer served a flipped header under the committed hash

**Found by** a model acting as tester of faults in a peer's memory.

**Symptom.** After one flip, every download from that peer had the tensor `veight` and the status 200. The peer also obtained no later model until it restarted.

**Cause.** The safetensors header stays in memory for the peer's lifetime, and no chunk digest covers it.

**Fix.** `ModelLayout.header` verifies a CRC-32 at each access, and rebuilds the header from the tensor list after a mismatch. The next entry names the member. Code that needs only the length reads `header_size`.

**Cost.** One pass over the header for each model that is written, hashed or served.

**Tests.** `tests/merge/test_layout.py` and `tests/simulator/test_checked_merges.py` flip it. A flipped header no longer gives a wrong model hash, so the fault `wrong_hash` of `harness/stalling_faults.py` is what tests that case.
