# A trainer read another study's token, and a renewed TLS key

- **Found by** a model acting as tester of the [trainers' isolation](trainer-isolation.md), with an unprivileged agent and two studies.
- **Symptom.** A trainer read the valid token of the other study's run, which opens that study's models. After a renewal it also read the API's new key.
- **Cause.** All of `work_directory` was mounted back. The key had only `/dev/null` over it, and the kernel drops that mount when the file is replaced.
- **Fix.** An empty file system covers `work_directory` and the key's directory, if they have no other content. Otherwise it covers the other studies' existing directories, and the key's file.
- **Rejected.** Always covering both would make `/tmp` or a home directory read-only if the operator has chosen it for either.
- **Open.** In such a shared directory, a later study's token and a renewed key are visible to a trainer that already runs. A Slurm node without the site directory uses no namespace, so it hides no other study.
- **Tests.** `test_trainer_sees_no_token_of_another_study` and `test_renewed_tls_key_stays_hidden`, each with an expected failure for the shared directory.
- **Cost.** A trainer can no longer read another study's `state/`.
