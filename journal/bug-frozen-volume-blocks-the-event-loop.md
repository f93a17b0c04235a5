# A frozen volume blocked the event loop

- **Found by:** a model acting as tester of the client.
- **Symptom:** with a model of 1 MB, a peer whose volume was frozen answered no request, and nobody warned with `disk_stalled`.
- **Cause:** jobs of up to 1 MiB ran on the event loop, and some of them write the model file.
- **Fix:** only a job that reads and writes no file runs there.
- **Cost:** none was measurable with 40 sites and 20 MB on loopback. In three alternating runs, the median commit took 0.65, 0.71 and 0.79 s before, and 0.68, 0.64 and 0.68 s after. Smaller models and more peers were not measured.
- **Second cause:** the event loop reads old scores, members and settings from SQLite, and waited for the lock of a frozen write. A trace of every disk call in 24 simulated schedules found no other access that can block.
- **Second fix:** these rows have their own connection, which reads during a write. A read after a commit also wrote a mark into the log's mapped index, so the writer now sets that mark. That costs two descriptors, 128 KiB and one read per commit.
- **Rejected:** moving the reads to threads. Applying an entry reads rows too, and must be atomic on the event loop.
- **Failed attempt:** a prototype loaded an entry's rows into the cache before applying it. A simulated study with 83 late scores still made 6,589 reads on the event loop, when it signed a score, checked whether one is recorded, or copied the scoreboard. The checks of earlier masked sums and of a round's members read rows there too, and a new `keep_best` policy needs more rows than the cache holds. Retrying after a miss is unsafe, because `append_entry` changes the state before it reads.
- **Rejected without a prototype:** a read in a thread, for which the event loop waits with a timeout. A timeout inside `append_entry` must restart the peer, so a slow disk would cause restarts, only to improve a warning about a dead one.
- **A limit:** a device that also hangs reads, unlike a frozen volume, still blocks the event loop at a row that the kernel has not cached. The peer then counts as paused, which is safe. Its site is offline in either case, and only the warning differs. Moving the reads would make the application of an entry asynchronous, because retention reads the rows of scores; that was not attempted. `test_saved_rows_are_not_read_on_the_event_loop` shows such a read, and is expected to fail. The other tests hold a write open; no volume was frozen for them.
- **Tests:** `tests/peer/test_threads.py`, `tests/storage/test_row_reads.py`, `tests/simulator/test_event_loop.py`
