# A pause of 3 s excluded a healthy site for 16 rounds

Found by a model acting as tester of the core.

**Symptom.** A peer was paused just after its trainer had submitted. The next 9 to 16 rounds excluded it as `upload_too_slow`.

**Cause.** The pause ended while the owners probed the link. The probe then passed promptly, which counted as proof that the site withholds its chunks.

**Fix.** An owner blames no source from which it missed two heartbeats during a request of that round. A first threshold of three quarters of the failure timeout failed, because the probe starts after half of it. The tester's script then passed twice, with 12 pauses each. Its second form, in which two paused sites get a bystander blamed, was not run again.

**Test.** `tests/simulator/test_short_pauses.py`. A first test combined the pause with the simulator's withholding fault. In one of its four cases a round did not commit within 60 s, with and without the fix. [A withholding member](bug-withholding-member-delays-two-rounds.md) has the likely cause, and a correction of this fix.
