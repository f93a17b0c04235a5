# Under Python 3.14, pruned models keep their disk space for up to 30 s

- **Found by:** a model acting as tester of the assumptions about libraries.
- **Symptom:** up to seven deleted models stayed open, so the disk's peak exceeded the reserved space.
- **Cause:** from 3.14 on, the frame of `asyncio.wait` refers to the current task. A cancelled stage of the merge thus formed a cycle with its traceback, which held the base model until the periodic collection.
- **Fix:** `runtime.tasks.wait_for_futures` clears that frame at a cancellation, and ruff bans `asyncio.wait` in the package. Only the dialer keeps it, which holds no file or buffer.
- **Test:** `tests/test_tasks.py` failed under 3.15 without the fix, and passes under 3.14 and 3.15. `.ci/test-newest-python` runs it. The original script and its control pass.
- **Cost:** one more call per wait.
