# A study refused its own tokens

- **Found by** a model acting as tester of a site's studies.
- **Symptom.** After a late mount of `studies/`, or the restore of a backup with an earlier proposal of the same name, every request for the study got 401 until the peer's restart.
- **Cause.** A study's endpoint read its tokens once, and outlived its directory.
- **Fix.** The listener reads them at each start of the study's peer, and every 30 s for the studies that do not start by themselves. The previous tokens then open nothing.
- **Not chosen.** Reading them for each unknown token would let any client cause reads in every study.
- **Tests.** The three with `accepts` in their names in `tests/consortium/test_open_site_bugs.py`.
- **Cost.** Two small reads per study every 30 s, in a thread.
