# A retried approval undid its site's correction

Found by a model acting as tester of the log. No release has this bug.

**Symptom.** The leader paused for two seconds. A site repeated `study set training.rate=1`, gave up, and set the rate to 2. That request succeeded and named the first proposal as withdrawn, but the site approved the rate 1 afterwards.

**Cause.** An approval names an open proposal by its number, which ends with the last approver. The request then submitted a second command, which queued behind the site's later requests. It did so even if the site's own later request had ended the number.

**Fix.** The retry is part of `CommandSubmitter`, and keeps the request's position. An approval uses the number only while it is the site's only request, so no later command shares its batch.

**Cost.** Concurrent approvals of one site carry their whole proposals, as in 0.5.0.

**Test.** `test_approval_of_an_ended_number_is_not_repeated_after_the_correction_of_its_site`.
