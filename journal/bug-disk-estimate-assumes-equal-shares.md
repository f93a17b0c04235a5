# The disk estimate assumes equal shares

**Found by** a model acting as tester of [the largest sizes](largest-sizes.md). **It is open.**

**How it showed.** `estimate_peak_bytes` gives 19.6 GB for workload J. After the round with a killed owner, six owners had used 22.7 GB, and warned of a full disk. Their disks had 25.5 GB, so no round failed.

**Cause.** The estimate counts less than one update of inputs. With uneven links, 24 of J's 72 members own all chunks, and one of them had a file of 3.6 updates. `cluster up` and a consortium's reservation both use the estimate.

**No fix was tried.** The links' rates are unknown when a study is approved. Covering J would add three updates to every site's reservation, and refuse studies that fit today. It would pass the test, but be no bound: `MIN_FAST_LINK_FRACTION` allows eight shares, and moved chunks add more. A limit on an owner's share by its reserved space would avoid that.

**Test.** `tests/storage/test_open_disk_estimate.py`, marked as expected to fail.
