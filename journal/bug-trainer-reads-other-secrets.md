# A trainer read another study's token, and a renewed TLS key

- **Found by** a model acting as tester of the [trainers' isolation](trainer-isolation.md), with an unprivileged agent and two studies.
- **Symptom.** A trainer read the valid token of the other study's run, which opens that study's models. After a renewal it also read the API's new key.
- **Cause.** All of `work_directory` was mounted back. The key had only `/dev/null` over it, and the kernel drops that mount when the file is replaced. A Slurm node without the site directory used no namespace.
- **Incomplete fix.** An empty file system covered both directories only if they had no other content, because it would make `/tmp` or a home directory read-only.
- **Fix.** It always covers them, and the operator's other entries are mounted back. The same holds for every hidden file, and for the directory of a link to the key. A node uses the namespace if it has any hidden path, including a consortium's `work_directory`.
- **Not chosen.** A writable cover would silently lose the files that a trainer creates in it. Restarting the trainer at a renewal leaves it the time of one poll. A directory only for tokens would leave a later study's `state/` readable.
- **Tests.** In `tests/agent/test_isolation.py`: `test_trainer_sees_no_token_of_another_study`, `test_renewed_tls_key_stays_hidden`, `test_renewal_through_a_link_hides_only_the_key` and `test_job_on_a_node_without_the_site_sees_no_token_of_another_study`.
- **Cost.** A trainer cannot read another study's `state/`, or create an entry directly in a covered directory. A consortium's Slurm nodes need user namespaces, or `hide_site_directory = false`. A key directly in `/` is refused.
