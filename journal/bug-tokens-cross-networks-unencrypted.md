# Tokens crossed networks unencrypted

- **Found by** a model acting as a reader of the manual.
- **Symptom.** With `api_listen` on `0.0.0.0` and no certificate, a remote trainer or a Slurm job sent its token over plain HTTP. The Kubernetes settings recommended that address, and Compose gave the trainer the voting token.
- **Cause.** Nothing compared the address with the TLS settings.
- **Fix.** `check_plain_http_host` refuses it in the peer, the client and the agent. Compose creates a trainer's token, and sets `SWARMLEDGER_ALLOW_PLAIN_HTTP=1` for its network inside one host. That is a variable and no key of `peer.toml`, because 0.5.0 refuses unknown keys.
- **Second cause.** A model acting as tester started a client while its host name did not resolve. The check passed, and a retry later sent the token. The client now also checks the address of each connection.
- **Rejected.** A generated certificate would change the scheme under existing clients just the same, and they would still need its file.
- **Test.** `tests/api/test_plain_http.py`. It replaces the expected failure that asked only for a line of `doctor`.
- **Cost.** Such a peer needs a certificate or the variable before it starts again.
