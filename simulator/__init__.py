"""A deterministic simulator that runs the product's peers on a virtual clock, network and disk.

A seed determines the study, the faults and every delay. Nothing here may read the real clock, use unseeded
randomness, or iterate over a set whose order depends on hashes or addresses.
"""

import os

# As in a peer. Idle BLAS threads spin, and would take the cores from the parallel simulations.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
