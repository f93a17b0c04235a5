# A fold of a secure sweep refuses the new key of a site that another fold has summed

- **Found by:** a model acting as tester of consortia.
- **Symptom:** one of five founders left, and the first fold merged with the other four. One of those then replaced its key. The second fold never admitted the new key and never merged, and its warning advised finishing it.
- **Cause:** after a lowering, the members approved no admission before the first merge. A second lowering was rightly impossible.
- **Fix:** they admit a site of the other folds' first sums, if those sums have the same sites, these include the present members, and the fold waits for at least that many updates. Its sum then has exactly those sites.
- **Test:** `test_fold_admits_the_new_key_of_a_site_whose_update_another_fold_has_summed`.
- **Cost:** none measured.
