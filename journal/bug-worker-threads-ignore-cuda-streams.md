# Worker threads ignored the script's CUDA stream, and used GPU 0

- **Found by** a model acting as tester of the assumptions, by reading.
- **Symptoms, expected:** a script on its own stream gets the hash of unfinished values, and every rank creates a context on GPU 0.
- **Cause:** the current stream belongs to a thread, and only `map_tensors` passed it on. It used `torch.cuda.stream`, which restores the stream of the thread's current device, and that is GPU 0 in a new thread.
- **Fix:** `run_on_current_streams` serves all three users of threads. It selects only the streams that differ from the thread's own, which implies a context on that device, and restores none.
- **A third lead,** noise that a resumed private trainer repeats, ended with [the cryptographic generator](bug-privacy-noise-is-predictable.md).
- **Not verified on a GPU.** None was available.
- **Tests:** `test_threads_select_only_the_streams_that_the_script_has_selected` simulates two devices. `test_hashes_wait_for_the_stream_of_the_script` needs CUDA, and has never run.
