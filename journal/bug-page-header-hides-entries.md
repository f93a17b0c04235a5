# A damaged page header hid the newest entries from the offline commands

**Found by** a model acting as tester of the operator's tools.

**How it showed.** One bit changed the cell count of the last page of entries. `log` ended a round early with exit code 0, `audit` omitted a revert, and a successor dropped secure aggregation without a refusal.

**Cause.** Checksums cover the rows, but not the end of their table. Only `verify`, `inspect` and a peer's start checked the pages. A peer that started on such a file did discard it, and recovered.

**Fix.** Every offline command checks the pages, and treats a failure like any other damage.

**Rejected.** A stored last round: the directories and backups of earlier releases have none.

**Cost.** Each command reads the whole database, which took 0.08 s for 80 MB in the page cache.

**Test.** `test_bit_flip_in_a_page_header_hides_no_entry_without_an_error`.
