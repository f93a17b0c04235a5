# A stop for new code counted as a crash

- **Found by** a model acting as tester of the agent, after one failure of `test_crashes_back_off_and_a_completed_trainer_is_not_restarted`. CI later showed a second order.
- **Symptom.** The agent logged a warning and briefly reported `restarting`, with the old trainer's exit code.
- **Cause.** The agent, the runner and the trainer each read the study's status, and only the agent's stop left a request in the run's directory.
- **Incomplete fix.** The runner recorded the request when it saw new code or a revocation. A trainer that saw either first still exited with 1 and no request. So did a run that the runner ended for a deletion, or after its time to score.
- **Fix.** The runner records every stop that the status calls for. After any other end with an error, it reads one more status before it exits.
- **Not chosen.** The agent could judge the end at its next status. It gets none from a deleted study, and would have to store the open question across its restarts.
- **Tests.** `tests/agent/test_study_stops.py` fixes the order by disabling the other processes' polls. Six of its seven cases failed before, and the seventh is a real crash.
- **Cost.** A crash during an outage of the peer or its majority is reported up to 15 s later. No restart is possible in that time anyway.
- **Limit.** An error after the finish at a site that has contributed stays a crash, because that site owes a score and is restarted. The client raises no error for the finish itself.
