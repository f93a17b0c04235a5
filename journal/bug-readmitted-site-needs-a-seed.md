# A readmitted site stays `removed` without saying that it needs a seed

- **Found by** a model acting as tester of the core.
- **Symptom:** all members that a removed site knew had left. After the approval of its readmission, it reported `removed` without a warning.
- **Cause:** it knows no address of a current member, so it never learns of the approval.
- **Still open:** its disk equals that of a site that nobody has readmitted, for which `removed` is right. No fix was attempted. An address in `seeds` completes the readmission.
- **Test:** the expected failure in `test_readmitted_site_does_not_stay_removed_after_all_members_that_it_knows_were_replaced`
