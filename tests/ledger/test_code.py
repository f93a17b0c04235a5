"""Every update declares the code of its round, and a signature covers one archive and command in one study."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger.code import compute_code_hash_prefix, find_author, sign_code
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import SetSettings
from swarmledger.ledger.settings import StudyCode
from swarmledger.ledger.validation import validate_entry
from tests.ledger.builders import Study, create_member, hash_text

CODE = {"command": ["python", "train.py"], "archive_hash": "ab" * 32, "archive_bytes": 10240}


@pytest.mark.parametrize("values", [{"code.command": ["sh"]}, {"code.archive_hash": "cd" * 32}, {"code": None}])
def test_update_of_replaced_code_is_invalid_from_the_next_round(values):
    study = Study(code=CODE)
    old_prefix = compute_code_hash_prefix(study.state.settings)
    with pytest.raises(LedgerError, match="does not declare the code of round 1"):
        validate_entry(study.state, study.create_entry([study.create_update(0)]))
    study.commit_change(SetSettings(values), updates=[study.create_update(0, code_hash_prefix=old_prefix)])
    with pytest.raises(LedgerError, match="does not declare the code of round 2"):
        validate_entry(study.state, study.create_entry([study.create_update(0, code_hash_prefix=old_prefix)]))
    new_prefix = compute_code_hash_prefix(study.state.settings)
    study.commit_entry(study.create_entry([study.create_update(0, code_hash_prefix=new_prefix)]))


def test_signature_names_its_author_only_for_the_signed_code_and_study():
    code = sign_code(StudyCode(("python",), "ab" * 32, 1), hash_text("key 0"), b"scope", "study")
    assert find_author(code, b"scope", "study") == create_member(0).key
    assert find_author(code, b"other", "study") is find_author(code, b"scope", "other") is None
    for fields in ({"command": ("sh",)}, {"archive_hash": "cd" * 32}, {"author": create_member(1).key.hex()}):
        assert find_author(replace(code, **fields), b"scope", "study") is None
