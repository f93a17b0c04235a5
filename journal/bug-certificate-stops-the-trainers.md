# An expired or wildcard certificate stopped the agent's trainers

- **Found by** a model acting as tester of the agent.
- **Symptom.** The trainers failed, while `status` and `doctor` passed.
- **Cause.** The site's commands pin the API's certificate, and the trainers verified its names and dates. A wildcard gives the agent no host name for the URL.
- **Fix.** Unless `agent.toml` sets `url` or `ca_file`, the trainers pin the agent's copy of the certificate. `doctor` fails for a certificate outside its dates, which still stops other trainers, and warns up to 14 days before the end.
- **Tests.** The last two in `tests/agent/test_site_conditions.py`.
- **Cost.** If the certificate is renewed while the agent is down, an adopted trainer waits until the agent has updated its copy, even if the issuer is the same.
