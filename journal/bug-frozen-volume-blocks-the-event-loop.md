# A frozen volume blocked the event loop

- **Found by:** a model acting as tester of the client.
- **Symptom:** with a model of 1 MB, a peer whose volume was frozen answered no request, and nobody warned with `disk_stalled`.
- **Cause:** jobs of up to 1 MiB ran on the event loop, and some of them write the model file.
- **Fix:** only a job that reads and writes no file runs there.
- **Cost:** none was measurable with 40 sites and 20 MB on loopback. In three alternating runs, the median commit took 0.65, 0.71 and 0.79 s before, and 0.68, 0.64 and 0.68 s after. Smaller models and more peers were not measured.
- **Open:** the event loop still reads score rows and past settings from SQLite, and can wait there for a frozen write. The peer then counts as paused, which is safe.
- **Test:** `tests/peer/test_threads.py`
