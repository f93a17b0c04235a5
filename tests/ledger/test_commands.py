"""The validity and the effects of commands, and the import of the records from before format 5."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands.approvals import MAX_PENDING_PROPOSALS
from swarmledger.ledger.commands.records import ChangeApprovals, Evaluate, ImportRecords, SetAddress, list_evaluations
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.entry import check_evaluation
from swarmledger.ledger.governance import AddMember, Proposal, RemoveMember, SetLifecycle, SetSettings
from swarmledger.ledger.state import Checkpoint, create_checkpoint, restore_state
from swarmledger.protocol.proposals import PendingProposals
from tests.ledger.builders import Study

PROPOSAL = Proposal(SetSettings({"training.rate": 1}), 0)


def create_evaluate(study, value, round_number=0):
    return Evaluate(round_number, study.history.model_hashes[0], 40, {"auc": value})


def list_approvers(study):
    return [sorted(map(study.keys.index, item.approvers)) for item in study.state.command_state.proposals]


def test_command_needs_a_member_its_signature_and_its_next_sequence():
    study = Study()
    first, rival = (study.create_command(0, create_evaluate(study, value)) for value in (0.1, 0.2))
    for commands, message in (
        ([first, first], "sequence"),
        ([replace(first, operation=rival.operation)], "signature"),
        ([study.create_command(3, SetAddress(None))], "not from a member"),
        ([study.create_command(0, create_evaluate(study, 0.1, 1))], "uncommitted round"),
        ([study.create_command(0, create_evaluate(study, float("nan")))], "finite"),
    ):
        with pytest.raises(LedgerError, match=message):
            study.commit_commands(commands)
    study.commit_commands([first])
    check_evaluation(study.state.study_id, *list_evaluations([first]))
    study.commit_entry(study.create_entry())
    with pytest.raises(LedgerError, match="sequence"):
        study.commit_entry(replace(study.create_entry(), commands=(rival,)))


def test_entry_needs_the_approvals_of_a_majority_before_its_own_commands():
    study, approval = Study(), ChangeApprovals((PROPOSAL,))
    study.commit_operation([0, 1], approval)
    study.commit_operation([1], ChangeApprovals(withdrawn=(PROPOSAL.change,)))
    with pytest.raises(LedgerError, match="lacks the approval"):
        study.commit_entry(replace(study.create_entry((), [PROPOSAL]), commands=(study.create_command(2, approval),)))
    study.commit_operation([2], ChangeApprovals(approved_numbers=(0, 7)))
    study.commit_entry(study.create_entry((), [PROPOSAL]))
    study.commit_operation([1], approval)
    assert study.state.settings.training == {"rate": 1} and not list_approvers(study)


@pytest.mark.parametrize("seed", range(5))
def test_each_site_approves_its_last_request_and_a_checkpoint_restores_that(seed):
    study, generator, expected = Study(5), random.Random(seed), {}
    for _ in range(100):
        index, name, value = generator.randrange(5), generator.choice("ab"), generator.randrange(3)
        change = SetSettings({f"training.{name}": value})
        if generator.random() < 0.6:
            study.commit_operation([index], ChangeApprovals((Proposal(change, 0),)))
            expected[index, name] = change
        else:
            study.commit_operation([index], ChangeApprovals(withdrawn=(change,)))
            expected = {key: item for key, item in expected.items() if (key[0], item) != (index, change)}
        if generator.random() < 0.1:
            study.commit_entry(study.create_entry())
        proposals = study.state.command_state.proposals
        actual = {(key, encode_value(item.proposal.change)) for item in proposals for key in item.approvers}
        assert actual == {(study.keys[key[0]], encode_value(item)) for key, item in expected.items()}
        assert all(item.approvers for item in proposals)
    checkpoint = msgspec.msgpack.decode(encode_value(create_checkpoint(study.state)), type=Checkpoint)
    assert restore_state(checkpoint, ()).command_state == study.state.command_state


def test_proposals_beyond_the_limit_have_no_effect_unless_they_remove_a_member():
    study = Study()
    changes = [SetSettings({f"training.key_{index}": 1}) for index in range(MAX_PENDING_PROPOSALS + 1)]
    removal = RemoveMember("site-0", study.keys[0])
    for index, batch in enumerate([changes[:-1], [changes[-1], removal]]):
        study.commit_operation([index], ChangeApprovals(tuple(Proposal(change, 0) for change in batch)))
    assert [item.proposal.change for item in study.state.command_state.proposals] == [*changes[:-1], removal]


def test_readmission_revives_no_approval_address_or_command():
    study = Study()
    study.commit_operation([2], ChangeApprovals((PROPOSAL,)))
    study.commit_operation([2], SetAddress("127.0.0.1:9"))
    assert PendingProposals(study.history).get_address(study.keys[2]) == "127.0.0.1:9"
    delayed = study.create_command(2, ChangeApprovals((PROPOSAL,)))
    for change in (RemoveMember("site-2", study.keys[2]), AddMember(study.records[2])):
        study.commit_change(change)
    assert not list_approvers(study) and not study.state.command_state.addresses
    with pytest.raises(LedgerError, match="sequence"):
        study.commit_commands([delayed])


def test_finished_study_takes_scores_and_withdrawals_but_no_approval():
    study = Study()
    study.commit_operation([0, 1], ChangeApprovals((PROPOSAL,)))
    study.commit_change(SetLifecycle("finish"))
    study.commit_operation([0], ChangeApprovals(withdrawn=(PROPOSAL.change,)))
    study.commit_operation([2], ChangeApprovals((PROPOSAL,)))
    study.commit_operation([2], create_evaluate(study, 0.5))
    assert list_approvers(study) == [[1]] and list_evaluations(study.state.list_commands())


@pytest.mark.parametrize(
    ("intact_flags", "is_complete"),
    [([True, True], True), ([True], False), ([True, False], False), ([True, False, False], True)],
)
def test_import_meets_every_majority_on_an_intact_disk(intact_flags, is_complete):
    study = Study(format_version=4)
    records = study.create_approvals([PROPOSAL], [2])
    study.commit_operation([2], ImportRecords(0, is_last=False, is_intact=True))
    for index, is_intact in enumerate(intact_flags):
        study.commit_operation([index], ImportRecords(0, True, is_intact, records, (PROPOSAL,)))
    assert study.state.needs_import != is_complete and list_approvers(study) == [[2]] * is_complete


@pytest.mark.parametrize("withdrawal_index", [0, 1])
def test_import_keeps_the_newest_record_and_ignores_a_late_one(withdrawal_index):
    study = Study(format_version=4)
    for index in range(3):
        proposals, sequence = ([], 2) if index == withdrawal_index else ([PROPOSAL], 3 if index == 2 else 1)
        records = study.create_approvals(proposals, [2], sequence)
        study.commit_operation([index], ImportRecords(0, True, True, records, (PROPOSAL,)))
    assert not list_approvers(study)


def test_imported_score_does_not_override_a_command():
    study = Study(format_version=4)
    study.commit_operation([0, 1], ImportRecords(0, True, True))
    study.commit_operation([0], create_evaluate(study, 0.9))
    evaluation = study.create_evaluation(0, 0, sequence=2**43, auc=0.1, dice=0.2)
    study.commit_operation([2], ImportRecords(0, True, True, evaluations=(evaluation,)))
    study.commit_entry(study.create_entry())
    values = [study.history.scoreboard.get_values(0, name)[study.keys[0]][1] for name in ("auc", "dice")]
    assert values == [0.9, 0.2]
