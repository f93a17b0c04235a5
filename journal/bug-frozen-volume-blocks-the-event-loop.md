# A frozen volume blocked the event loop

- **Found by:** a model acting as tester of the client.
- **Symptom:** with a model of 1 MB, a peer whose volume was frozen answered no request, and nobody warned with `disk_stalled`.
- **Cause:** jobs of up to 1 MiB ran on the event loop, and some of them write the model file.
- **Fix:** only a job that reads and writes no file runs there.
- **Open:** the event loop still reads score rows and past settings from SQLite, and can wait there for a frozen write. The peer then counts as paused, which is safe.
- **Test:** `tests/peer/test_threads.py`
