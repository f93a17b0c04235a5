# Checked merges

One owner computed each merged chunk once, and every later hash only proved that the chunk was copied faithfully. A flipped bit in an owner's input or one wrong kernel result was committed.

| Option | Detects | Cost | Decision |
|---|---|---|---|
| Run each stage twice, and verify its inputs afterwards | Transient faults, to the bit | A second encoding and reduce | Built |
| NumPy recomputes a sample on the same machine | A wrong native kernel, also in a site's own encoding | No traffic | Built |
| A second member recomputes one chunk of each owner | Also errors in shared Python code | By calculation 13% more upload, with 40 owners and 305 chunks | Not built |
| Signed projections | Errors above the rounding noise | 128 bytes per header | Not built, and not measured |
| A bound on the model's distance | Gross errors from any cause | One pass in the gather | Built |
| A checksum lane in masked payloads | A wrong mask or masked sum | One pass, and no bytes | Built instead of computing all masks twice |

Each check but the last two identifies the faulty member without a third one's decision. The inputs are verified after the runs, because both runs would read a bit that flips after an earlier verification.

The self-test took 50 ms with the native kernels and 167 ms with NumPy, and both gave the same digests. The XOR over a received block ran at 40 GB/s in the cache. The CPU cost of the other checks has not been measured.

`python -m checker.campaign` injected 750 faults into its six plain studies, in 785 rounds. Every model equaled the reference, and 618 faults were named in their round's entry. A flip in the decoding is corrected by a second request, and names nobody.
