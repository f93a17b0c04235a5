# A rank of a distributed trainer could abort at its exit

**Found by** a model that ran the tests. `test_spawned_ranks_return_the_final_model` failed in 1 of 30 runs on a loaded machine, with SIGABRT after the training.

**Cause.** The callback's broadcast is a rank's last collective operation. A thread of its gloo group frees the tensor afterward, for which it needs the GIL. If the interpreter is finalizing by then, that ends the thread inside a destructor, which calls `std::terminate`.

**Fix.** An `atexit` handler destroys the callbacks' groups, which joins their threads. With those threads at idle priority on the main thread's core, 12 of 20 jobs aborted before, and 0 of 60 after.

**Cost.** None.

**Test.** `test_process_groups_end_before_the_interpreter`.
