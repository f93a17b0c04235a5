# An expired or wildcard certificate stopped the agent's trainers

- **Found by** a model acting as tester of the agent.
- **Symptom.** The trainers failed, while `status` and `doctor` passed.
- **Cause.** The site's commands pin the API's certificate, and the trainers verified its names and dates. A wildcard gives the agent no host name for the URL.
- **Fix.** Unless `agent.toml` sets `url` or `ca_file`, the trainers pin the agent's copy of the certificate. `doctor` fails for a certificate outside its dates, which still stops other trainers, and warns up to 14 days before the end.
- **Tests.** The last three in `tests/agent/test_site_conditions.py`.
- **Regression,** found by a model acting as tester of this fix. With only the pin, a renewal while the agent was down stopped the trainer and its runner's status requests until the agent returned. Release 0.5.0 trusted the issuer in the certificate's chain, and went on. A trainer that meets another certificate now connects again, and verifies it as that release did.
- **Cost.** Each request takes two handshakes until the agent has updated its copy. A renewed wildcard or self-signed certificate still needs the agent.
