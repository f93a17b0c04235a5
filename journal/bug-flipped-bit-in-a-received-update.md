# A bit that flipped in a received update was committed

**Found by** a model acting as tester of faults in a peer's memory.

**Symptom.** A bit flipped while an HTTP update waited for the rest of its block. The peer answered 202 with another `update_hash`, and one committed weight was wrong.

**Cause.** A block got its checksum only when a job took it. That checksum was also the XOR of all bytes, because it had to survive the reordering into chunks. So the same bit in two bytes always passed, and random changes once in 256.

**Fix.** Each part gets the Fletcher-4 checksum of `merge/checksums.py` when it arrives, and each piece of a chunk when the block is split. The parts are compared after the split and the SHA-256, and the pieces after the encoding. This deletes the XOR and its C kernel.

**Before the peer's code has the bytes.** Only a digest from the trainer can show such a change. The Python client's shared memory has one for each block. Its HTTP uploads now state the body's SHA-256, which the peer computes anyway, and all uploads state a CRC-32 of their parameters. The peer refuses a mismatch as `upload_interrupted`, and the client repeats the request. An HTTP upload therefore reads and hashes the weights once more before it starts. A trailer would avoid that, but needs a chunked body, which a proxy may buffer. Peers and clients of 0.5.0 ignore or omit both headers. Test: `test_bit_that_flips_before_the_peer_reads_an_upload_is_not_merged`.

**Cost.** The block checksums rose from 1.9 to 3.8% of a peer's remaining CPU time (`python -m experiments.check_cost --peers 4 --rounds 4 --parameters 50000000 --compression int8`, one run each on a loaded machine). The pipeline alone took 0.36 to 0.76 s for 512 MiB, against 0.36 to 0.71 s.

**Tests.** The last two of `tests/peer/test_blocks.py`.
