# A request that ended a confirmation dropped its mistake

- **Found by** a model acting as tester of the core.
- **Symptom:** with `rate = 5`, a site requested `{rate=9, decay=9}`, `{rate=5}`, `{rate=9}` and `{decay=1}`. The others applied the first request, and the last one was not renewed.
- **Cause:** inherited mistakes were stored only with a request that had replaced a proposal. A confirmation is no approval, so the request that ends it replaces none. A renewal dropped the inherited mistakes too.
- **Fix:** a request inherits the mistakes of each correction that it contradicts, whether or not it replaces a proposal, and a renewal keeps them.
- **Unchanged:** `proposal withdraw` of a mistake's last correction discards the mistake, as the withdrawal of the mistake itself does. That is also how an approval record at its size limit shrinks.
- **Cost:** such a request adds one correction to the approval record.
- **Tests:** `test_last_correction_is_renewed_after_a_request_that_ends_a_confirmation` and `test_renewed_correction_keeps_its_inherited_mistakes`.
