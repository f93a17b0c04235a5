"""The rules by which a study changes its ledger format."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger import encoding
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, LedgerError
from swarmledger.ledger.governance import SetFormatVersion
from swarmledger.ledger.state import create_checkpoint, restore_state
from tests.ledger.builders import Study

NEXT_VERSION = LEDGER_FORMAT_VERSION + 1


def test_release_validates_the_upgrade_to_a_format_that_it_lacks():
    study = Study()
    entry = study.commit_change(SetFormatVersion(NEXT_VERSION))
    assert (entry.format_version, study.state.format_version) == (LEDGER_FORMAT_VERSION, NEXT_VERSION)
    assert restore_state(create_checkpoint(study.state), ()).configuration.next_format_version == NEXT_VERSION


def test_entry_must_have_the_format_of_its_state(monkeypatch):
    monkeypatch.setattr(encoding, "LEDGER_FORMAT_VERSION", NEXT_VERSION)
    study = Study()
    with pytest.raises(LedgerError, match=f"has format version {NEXT_VERSION}, after"):
        study.commit_entry(replace(study.create_entry(), format_version=NEXT_VERSION))
    study.commit_change(SetFormatVersion(NEXT_VERSION))
    with pytest.raises(LedgerError, match=f"has format version {LEDGER_FORMAT_VERSION}, after"):
        study.commit_entry(replace(study.create_entry(), format_version=LEDGER_FORMAT_VERSION))
    study.commit_entry(replace(study.create_entry(), format_version=NEXT_VERSION))
    with pytest.raises(LedgerError, match="cannot return"):
        study.commit_change(SetFormatVersion(LEDGER_FORMAT_VERSION))


def test_entry_of_format_4_has_no_upgrade():
    study = Study(format_version=4)
    entry = study.create_entry(proposals=[study.create_proposal(SetFormatVersion(NEXT_VERSION))], approvers=[0, 1])
    with pytest.raises(LedgerError, match="has an upgrade, which format 4 lacks"):
        study.commit_entry(replace(entry, format_version=4))
