# A site that had left a study kept its reservation

Found by a model acting as tester of the operator's tools.

**Symptom.** It could not approve another study that fit only alone.

**Cause.** Only the finish released a reservation.

**Fix.** The state `removed` releases it too. A readmission takes it again.

**Test.** `test_site_that_has_left_a_study_has_room_for_another`
