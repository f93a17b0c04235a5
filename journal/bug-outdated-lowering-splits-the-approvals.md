# Two departures split the approvals of `min_first_updates`

- **Found by:** a model acting as tester of consortia.
- **Symptom:** during a rolling upgrade, two of six founders left a secure sweep in turn. Two sites had approved the count 5, and the other two approved 4 after their upgrade. Neither count had a majority, so no fold merged until an operator approved 4.
- **Cause:** a peer took its own earlier automatic approval for the operator's request, which it never contradicts.
- **Fix:** an approval of a count above the number of members yields to the next lowering.
- **Test:** `test_approval_of_a_lower_count_yields_to_the_next_one_after_another_departure`.
- **Cost:** none measured.
