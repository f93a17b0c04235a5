# Founding a secure study released the locks of another study's database

Found by a model acting as tester of the assumptions about outside software.

**Symptom.** After the consortium founded a second secure study from the same initial model, no site held a POSIX lock on the first study's database. An offline command then killed the peer with SIGBUS, and a backup through SQLite's API deleted the running peer's write-ahead log. Three committed rounds were lost at every site.

**Cause.** The rule for first sums opened a `SiteReader` inside the peer's process. The reader scans the database and the log's index with plain descriptors, and closing one releases all of the process's locks on that file. Only a docstring forbade that.

**Fix.** `storage/database_users.py` registers each connection and each plain access by the database's inode, and refuses one while the other exists. The consent asks the study's runner, which answers from the running peer, or reads the directory while it keeps the peer from starting. Three further cases came to light: a start that failed after opening the database left its connection to the garbage collector, and `report` and `study create --continue-from` each had two readers of one study open.

**Rejected.** Keeping the plain descriptors open until the last connection closes, as SQLite does, would permit the reader. It would also keep a second way into a running peer's files.

**Cost.** One `stat` for each connection and scan. Not measured.

**Tests.** `tests/storage/test_database_safety.py`, and `test_plain_study_follows_the_first_sum_of_a_secure_one_without_releasing_its_locks`. Two tests of `test_damaged_log.py` scanned a log beside their own connection. One now calls the scan directly, and the other lifts the guard, because its connection stands for another process's.
