"""A history that starts at a checkpoint reports what it does not know as unknown."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmledger.api.metrics import PeerCollector
from swarmledger.ledger.formats.format_4_consent import UnmaskingConsent
from swarmledger.ledger.governance import AddMember
from swarmledger.ledger.history import History
from swarmledger.peer.consortium_view import ConsortiumView
from swarmledger.peer.peer import Peer
from swarmledger.site.successor import describe_missing_consent
from tests.ledger.builders import Study
from tests.ledger.test_secure_mode import turn_off_in_format_4


def create_incomplete_history(study):
    history = History(study.genesis)
    history.start_at_state(study.state, {})
    return history


@pytest.mark.parametrize("has_change_entry", [False, True])
def test_consent_is_unknown_without_the_entry_that_turned_secure_aggregation_off(has_change_entry):
    study = Study(format_version=4, secure_aggregation=True)
    study.commit_entry(replace(study.create_entry(), format_version=4))
    history = create_incomplete_history(study)
    entry = turn_off_in_format_4(study)
    if has_change_entry:
        history.append_entry(entry)
    else:
        history = create_incomplete_history(study)
    assert describe_missing_consent(study.history, study.state) is None
    assert ("unknown" in (describe_missing_consent(history, study.state) or "")) != has_change_entry


def test_unknown_last_merged_round_has_no_sample():
    study = Study()
    study.commit_entry(study.create_entry([study.create_update(0)]))
    history = create_incomplete_history(study)
    study.commit_entry(entry := study.create_entry([study.create_update(1)]))
    history.append_entry(entry)

    def list_samples(history):
        view = SimpleNamespace(history=history, state=history.state, is_reachable=bool)
        *_, metric = PeerCollector(view, {}, {})._collect_members()
        return {sample.labels["member"]: sample.value for sample in metric.samples}

    assert list_samples(study.history) == {"site-0": 1, "site-1": 2, "site-2": 0}
    assert list_samples(history) == {"site-1": 2}


def test_site_that_joins_after_format_4_turned_secure_aggregation_off_has_not_consented():
    study = Study(format_version=4, secure_aggregation=True)
    turn_off_in_format_4(study)
    study.commit_change(AddMember(study.records[3]), has_commands=True)
    assert [UnmaskingConsent(study.history).is_missing(key) for key in study.keys[:4]] == [False, False, False, True]
    assert "unmasked updates of site-3, who did not approve" in describe_missing_consent(study.history, study.state)

    def find_unmet_requirement(key, require_secure_aggregation):
        config = SimpleNamespace(
            require_secure_aggregation=require_secure_aggregation, find_unmet_requirement=lambda state: None
        )
        peer = SimpleNamespace(key=key, config=config, history=study.history, consent=UnmaskingConsent(study.history))
        peer.consortium = ConsortiumView()
        return Peer.find_unmet_requirement(peer)

    assert "without this site's approval" in find_unmet_requirement(study.keys[3], None)
    assert find_unmet_requirement(study.keys[3], False) is None
    assert find_unmet_requirement(study.keys[0], None) is None
