# The steps for a stolen key left the site outside studies with `--members`

- **Found by** a model acting as tester of the fixes for a consortium's members.
- **Symptom:** after `member remove` and `member add --site-id`, `proposal approve` answered "not invited". A secure study of three sites sent no updates meanwhile.
- **Cause:** only a replacement inherits invitations, and the manual omitted `study invite`.
- **Fix:** the manual has that step. Inheriting them would change what an entry computes.
- **Test:** `test_key_that_follows_a_stolen_one_joins_after_an_invitation` in `tests/consortium/test_former_members.py`
