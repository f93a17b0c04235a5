# The next release would write files that 0.5.0 refuses

- **Found by** a model acting as tester of the upgrades, with `harness/next_release.py` beside 0.5.0.
- **Symptom:** no site of 0.5.0 could approve a study that an upgraded site had proposed: "unknown key 'has_next_feature'". 0.5.0 also refused an upgraded site's audit bundle of a format 5 study: "the audit bundle has format version 6".
- **Cause:** both files described the release instead of the study. `genesis.json` listed every field of `StudySettings`, and a bundle had `LEDGER_FORMAT_VERSION`.
- **Fix:** a genesis omits the unset settings that format 5 lacks, and a bundle has its study's format. A bundle contains an entry's view, so a new field of that view must depend on the entry's format too; spec/upgrades.md has that step now, and the harness follows it.
- **Rejected:** omitting every unset setting. It would change the bytes of each `genesis.json` and draft that 0.5.0 writes.
- **Cost:** none. This release writes the same bytes as before, because it has no new setting or format.
- **Tests:** both in `tests/consortium/test_next_release.py`, which failed with these two messages.
