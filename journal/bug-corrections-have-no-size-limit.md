# A site's corrections have no size limit

**Found by** a model acting as tester of proposals, as a lead. The growth was reproduced in the simulator, but not up to the size of a frame.

**How it showed.** Each further value of a setting added the previous proposal, of up to 64 KiB, to the site's approval record. Entries and replies carry those records, and one above 128 MiB could not be sent.

**Cause.** A correction lists all of its mistakes, and the limit of pending proposals does not count them.

**Fix.** A request gets 429 if it enlarges the corrections beyond 256 KiB, or beyond the site's share of 32 MiB. A withdrawal is always accepted, and ends its correction.

**Rejected.** Dropping the oldest mistakes would silently omit a promised renewal.

**Cost.** At the limit, the site must withdraw before it corrects.

**Test.** `test_correction_is_refused_if_the_record_would_exceed_its_size_limit`.
