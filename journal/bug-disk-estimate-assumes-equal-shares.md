# The disk estimate assumes equal shares

**Found by** a model acting as tester of [the largest sizes](largest-sizes.md). **It is partly fixed.**

**How it showed.** `estimate_peak_bytes` gives 19.6 GB for workload J. After the round with a killed owner, six owners had used 22.7 GB, and warned of a full disk. Their disks had 25.5 GB, so no round failed.

**Cause.** The estimate counts less than one update of inputs. With uneven links, 24 of J's 72 members own all chunks, and one of them had a file of 3.6 updates. `cluster up` and a consortium's reservation both use the estimate.

**Fix.** The links' rates are unknown when a study is approved, so a reservation covers the largest share that any rates produce: `MIN_FAST_LINK_FRACTION` allows eight shares. `cluster up` keeps the equal shares, because its peers have no links.

**Cost.** A reservation grows by up to seven encoded updates, so a site can refuse a study that would have fitted.

**Still open.** Sites without an open port own no chunks, and a failed owner's chunks move, so fewer members can own all of them. The worst case is one update per member of a group. Limiting an owner's weight by its free space was not tried, and would not help a sole open port.

**Test.** `tests/storage/test_open_disk_estimate.py`, whose case of two owners is expected to fail.
