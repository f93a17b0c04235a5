# A site that the consortium had removed read a finished study, and changed its scores

- **Found by** models acting as testers of maintenance and of the results.
- **Symptom:** the removed site downloaded a baseline that was published later, and moved the mean test score from 0.90 to 0.18. A joiner that the study had never admitted downloaded every model.
- **Cause:** only an entry changes a study's members, and a finished study has no further one. An automatic admission stayed approved after the finish, which made its site a learner.
- **Fix:** the gateway asks the consortium's ledger (`ConsortiumView`). A removed member gets no published model and commits no data. After the finish, its messages are dropped, and it gets only the entries and the last model. A consortium's finished study has no learners.
- **Failed attempt:** refusing only files and commands, and keeping the key as a voter. In the simulator, it still got every later decision, and was the study's leader, which orders its own commands.
- **Cost:** the removed member counts as offline even while it runs, so later scores need a majority of the study's members among the remaining sites. Its copies of the models are out of reach.
- **Limit:** a member applies this only once its own ledger of the consortium has the removal. While it catches up with that ledger, it serves no published model.
- **Tests:** `test_finished_study_ignores_a_removed_key` and `test_offline_joiner_delays_no_finish_and_reads_nothing_after_it` in `tests/simulator/test_consortium_members.py`, and `test_removed_site_gets_no_later_model_and_changes_no_score_of_a_finished_study` in `tests/consortium/test_former_members.py`
