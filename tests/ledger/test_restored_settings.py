"""A proposal that format 3 left pending is never applied if it may precede an entry about its subject."""

import pytest
from msgspec.structs import replace

from swarmledger.ledger.governance import Proposal, Revert, SetLifecycle, SetSettings
from swarmledger.ledger.history import History
from swarmledger.protocol.changes import list_blocking_ids, select_changes, select_revert
from swarmledger.protocol.proposals import create_proposal, needs_repetition
from tests.ledger.builders import Study, hash_text
from tests.ledger.test_generations import commit_format_3_change, create_pending

FINISH = SetLifecycle("finish")


def create_revert(round_number):
    return Revert(round_number, hash_text(f"model {round_number}"), hash_text(f"manifest {round_number}"))


def commit_format_3_merges(study, merge_count):
    for _ in range(merge_count):
        study.commit_entry(replace(study.create_entry([study.create_update(0)]), format_version=3))


@pytest.mark.parametrize(
    ("mistake", "applied_tables"),
    [
        ({"retention.keep_last": 1}, [{"retention.keep_last": 10}]),
        ({"retention.keep_last": 1}, [{"retention.keep_last": 20}, {"retention.keep_last": None}]),
        ({"retention.keep_last": 1}, [{"retention.keep_last": 20}, {"retention.keep_last": None, "training.rate": 2}]),
        ({"retention.keep_last": 1}, [{"retention.keep_last": None, "training.rate": 2}]),
        ({"retention.keep_last": 1}, [{"retention": {"keep_last": 20}}, {"retention": {}}]),
        ({"round_interval_seconds": 6}, [{"round_interval_seconds": 60}, {"round_interval_seconds": 600}]),
    ],
)
def test_upgrade_applies_no_corrected_mistake(mistake, applied_tables):
    study, change = Study(format_version=3), SetSettings(mistake)
    for values in applied_tables:
        commit_format_3_change(study, SetSettings(values))
    repetition = create_proposal(study.history, change)
    pending = create_pending(study, [Proposal(change, 0)])
    assert not select_changes(study.history, pending, {}).proposals
    assert pending.select_proposal(change) == repetition
    pending = create_pending(study, [Proposal(change, 0), repetition])
    assert list(select_changes(study.history, pending, {}).proposals.values()) == [repetition]


@pytest.mark.parametrize("was_paused", [False, True])
def test_finish_needs_a_repetition_only_after_a_pause(was_paused):
    study = Study(format_version=3)
    commit_format_3_change(study, SetLifecycle("pause") if was_paused else SetSettings({"max_rounds": 9}))
    pending = create_pending(study, [Proposal(FINISH, 0)])
    assert bool(select_changes(study.history, pending, {}).proposals) != was_paused
    pending = create_pending(study, [Proposal(FINISH, 0), create_proposal(study.history, FINISH)])
    assert len(select_changes(study.history, pending, {}).proposals) == 1


def test_revert_needs_a_repetition_only_if_its_target_precedes_an_applied_revert():
    study = Study(format_version=3)
    commit_format_3_merges(study, 2)
    study.commit_entry(replace(study.create_revert(1), format_version=3))
    commit_format_3_merges(study, 2)
    later_proposals = [Proposal(replace(create_revert(1), round=3), 0), Proposal(create_revert(4), 0)]
    assert not any(needs_repetition(study.history, proposal) for proposal in later_proposals)
    pending = create_pending(study, [Proposal(create_revert(2), 0)])
    assert pending.approved and select_revert(study.history, pending) is None


def test_contradicting_majorities_block_only_the_first_entry_of_format_4():
    study = Study(format_version=3)
    pending = create_pending(study, [Proposal(SetSettings({"retention.keep_last": count}), 0) for count in (10, 100)])
    assert len(list_blocking_ids(study.history, pending)) == 2
    study.commit_entry(study.create_entry())
    assert not list_blocking_ids(study.history, pending)


def test_invalid_proposal_blocks_no_entry():
    study = Study(format_version=3)
    commit_format_3_change(study, SetSettings({"min_updates": 2}))
    pending = create_pending(study, [Proposal(SetSettings({"min_updates": 3, "merge": "unknown"}), 0)])
    assert pending.approved and not list_blocking_ids(study.history, pending)


def test_repeated_request_counts_for_the_pending_proposal_of_format_3():
    study, proposal = Study(format_version=3), Proposal(SetSettings({"retention.keep_last": 5}), 0)
    assert create_pending(study, [proposal], [0]).select_proposal(proposal.change) == proposal
    assert create_pending(study, []).select_proposal(proposal.change).is_deliberate


def test_peer_without_the_old_entries_defers_a_proposal_of_format_3_until_it_has_them():
    study, mistake = Study(format_version=3), SetSettings({"retention.keep_last": 1})
    commit_format_3_change(study, SetSettings({"retention.keep_last": 20}))
    complete, study.history = study.history, History(study.genesis)
    study.history.start_at_state(complete.state, {})
    assert create_proposal(study.history, mistake) == create_proposal(complete, mistake)
    commit_format_3_merges(study, 1)
    complete.append_entry(study.history.last_entry)
    commit_format_3_merges(study, 1)
    complete.append_entry(study.history.last_entry)
    revert = create_revert(2)
    proposals = [
        create_proposal(complete, change) for change in (SetSettings({"max_rounds": 9}), SetLifecycle("pause"))
    ]
    pending = create_pending(study, [Proposal(mistake, 0), Proposal(revert, 0), *proposals])
    assert list(select_changes(study.history, pending, {}).proposals.values()) == proposals
    assert select_revert(study.history, pending) is None
    study.history.adopt_history(complete)
    assert list(select_changes(study.history, pending, {}).proposals.values()) == proposals
    assert select_revert(study.history, pending) == revert
