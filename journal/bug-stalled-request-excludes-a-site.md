# One stalled request of a trainer excluded its site from 16 rounds

- **Found by:** a model acting as tester of the core.
- **How it showed:** a trainer's upload stalled until its round closed. The next 16 rounds excluded the site as `upload_too_slow`.
- **Cause:** the owners requested chunks of the announced update, which did not exist yet. The probes passed, and the leader moved the site's chunks. That matched the rule for a withholding source in `transfer/health.py`.
- **Fix:** a lost owner weight is no blame if the site's last announcement before the seal had no signed header.
- **Cost:** a member that withholds chunks and also never completes an update delays each round by one move of its chunks.
- **Test:** `test_one_stalled_request_of_a_trainer_costs_only_its_round` was an expected failure. It now also resumes the request between the seal and the commit.
