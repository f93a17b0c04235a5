# A readmitted site with a new disk reports its earlier removal

- **Found by** a model acting as tester of the core; it remains of bug-removed-relays-block-a-readmission.md.
- **Symptom:** a site leaves, is readmitted and loses its disk. While it reaches only peers whose ledger ends before the readmission, it reports `removed`, which also ends its trainer.
- **Cause:** those peers serve the entries up to its departure, and know no later ones.
- **Why it stays:** a site that was never readmitted has the same empty disk and gets the same replies. Waiting for a current member would leave that site without an answer once all members that it knows have left or finished.
- **Effect:** the site does not vote, and its running peer catches up once it reaches a current member. The operator must restart the trainer.
- **Test:** `test_wiped_member_that_reaches_only_a_former_member_does_not_report_its_earlier_removal` is expected to fail.
