# A record that a data set listed twice got too small an epsilon

- **Found by** a model acting as tester.
- **Cause:** the sampler draws indices, and the bound covers one index. Oversampling with `ConcatDataset` or `Subset` gives a record several.
- **Fix:** `on_train_begin` resolves the indices of each private loader through those classes, and through lists of records as in MONAI. A sample from a loader with a repeated record raises.
- **Open:** copies of a record, and a custom class's own indices. Comparing the contents would read the whole data set, miss augmented copies, and refuse two patients with equal values. A loader that is created later with another data set is not checked.
- **Cost:** one more search of the process's objects, and a sort of the indices, at the start.
- **Test:** `test_record_that_a_data_set_lists_twice_is_refused`
