# After a proxy's 504, shared memory corrupted the next update

- **Found by:** a model acting as tester of the client.
- **Symptom:** a round committed millions of values from other offsets of the trainer's update.
- **Cause:** the client reused a channel after a failed download. The descriptor that the peer had sent on it looked like an acknowledgement, so the client overwrote each slot before the peer had copied it. Nothing compared the bytes.
- **Fix:** each block's message has its offset and BLAKE3 digest, and the peer checks its private copy against them before it hashes or encodes anything. A mismatch is `upload_interrupted`, which the client repeats. A channel also ends with any failed request, with any unread message, and with a descriptor in place of an acknowledgement.
- **Rejected:** comparing `update_hash` in the client. The peer has signed by then.
- **Replaced test:** one test required that the peer merges whatever a trainer writes into a slot after sending it. Its successor requires a refusal.
- **Since then,** a checksum has replaced the digest ([large models](large-models.md#larger-batches-and-fewer-digests)).
- **Cost:** one BLAKE3 pass over the update in the trainer, and one in the peer. The request that opens a channel has a new path, so a client and a peer of different releases use HTTP bodies.
- **Test:** `tests/client/test_handover.py`
