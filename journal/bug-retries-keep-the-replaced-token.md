# A running trainer kept a replaced token

- **Found by** models acting as testers of the trainers, and of backups and restores.
- **Symptom:** after a disk replacement in a consortium, `submit` never returned. Once [a restore replaced the tokens](bug-restore-revives-site-tokens.md), every restore or move had that effect, also in a standalone study.
- **Cause:** each attempt used a copy of the connection, and only that copy got the new token. Of two concurrent requests, the second also took its 401 for final, because the first had already read the file.
- **Fix:** the copies share the token, and a request compares the file with the token that it has sent.
- **Tests:** `tests/client/test_replaced_token.py`.
