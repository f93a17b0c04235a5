# A second study from the same model can reveal a masked update (open)

- **Found by** a model that read the code for the list of known bugs.
- **Symptom:** four deterministic sites merge a round. Three of them found another study from its base model and repeat their updates. The difference of the two models is the fourth site's update.
- **Cause:** earlier sums are looked up in the study's own ledger.
- **Test:** `test_second_study_from_the_same_model_refuses_repeated_updates_without_one_site`, an expected failure.

## No fix is possible where the founder lacks the earlier round

Each site has a new directory and a new key. If the genesis names no predecessor, the inputs of every peer are the same whether or not the first study ever ran. Any rule that refuses this round therefore refuses the first round of every study. The same holds for a successor if the earlier sum is in a round that only the lost sites or the other branch of a fork have.

## Where the founder has that round, a partial fix was evaluated and not built

The genesis could list the names, weights and rounded distances of that round. A new key cannot read the hashes or the sketches, so it would know as much as a site knows of a round of 0.3.0, and need the same rule (bug-deviation-without-sketches.md). That rule takes 16 to 68 of 100 new epochs of Adam for repeats, in `python -m experiments.stricter_exposure_rules`. It would so stall successors of *k* sites whose trainers repeat nothing, and still miss the cases above and every renamed site.

Trainers whose seed depends on the study's ID and the round do not repeat their updates.
