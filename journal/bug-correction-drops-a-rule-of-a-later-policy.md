# A correction drops a retention rule that a later policy needs

**Found by** a model acting as tester of proposals. A remaining case of `bug-partial-correction-prunes-models.md`.

**How it showed.** In a study that kept every model, a majority requested `{keep_every=2, rate=9}`, `{keep_last=2}` and `{rate=1}`. `keep_last=2` was applied alone, and the even rounds were pruned.

**Cause.** The check compared the two policies in the present settings. A policy without rules keeps everything, so it seemed to include every other. The check also passed if keys outside `retention` made the combination of both requests invalid.

**Fix.** The policies are compared rule by rule, which depends on no pending or later change of other rules. An omitted removal of a rule counts too, because it can lead to a policy without rules. Only `retention` keys are combined, and an invalid combination is refused.

**Rejected.** Comparing after the pending proposals misses the same three requests with `keep_last=2` as the last.

**Cost.** More corrections must repeat the `retention` keys of their mistake.

**Tests.** Three cases of `test_correction_must_repeat_the_keys_that_keep_models`, and `test_correction_must_repeat_retention_keys_if_its_other_keys_exclude_those_of_the_mistake`.
