# A test of `torch.compile` sometimes counted two graphs

**Found by** a run of the test suite, and explained by a model acting as tester.

**Symptoms.** `test_compiled_module_keeps_a_frozen_normalization_in_one_graph` failed once after other tests.

**Cause.** Tests that leave a callback unclosed leave its global forward hooks; six were registered when this test began. Once such a callback is collected, its hooks remove themselves. `torch.compile` guards their keys, and compiles again. Releasing such a watcher after the first step reproduces the failure.

**Fix.** A fixture removes those hooks before each test of the clients. It replaces another test's `gc.collect()`, which missed the callbacks that were still referenced. No assertion has changed.
