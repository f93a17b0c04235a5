"""The rules that a decision or an entry must satisfy, given the state before it."""

import functools
from collections.abc import Sequence

from swarmledger.ledger.code import compute_code_hash_prefix
from swarmledger.ledger.commands.machine import CommandChecker
from swarmledger.ledger.commands.privacy import check_unnoised_values
from swarmledger.ledger.encoding import (
    HASH_SIZE,
    LedgerError,
    hash_value,
)
from swarmledger.ledger.entry import (
    MAX_ENTRY_EVALUATION_COUNT,
    CommittedEntry,
    Decision,
    Entry,
    ExclusionReason,
    MaskedList,
    UpdateHeader,
    check_certificate,
    check_evaluation,
    check_sample_count,
    check_update_fields,
)
from swarmledger.ledger.formats import format_2, format_5_upgrade
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.governance import (
    EvaluatorChange,
    Revert,
    compute_proposal_id,
    count_required_approvals,
    index_approvals,
    is_approved,
    list_dropped_rounds,
)
from swarmledger.ledger.masked_sums import check_one_way_setting
from swarmledger.ledger.masking_keys import check_masking_keys
from swarmledger.ledger.narrow_updates import check_code_bits, exceeds_error_limit
from swarmledger.ledger.signature_batches import verify_digests
from swarmledger.ledger.signing import Key, create_signed_digest, verify_record
from swarmledger.ledger.state import StudyState, apply_decision, apply_entry


def validate_decision(state: StudyState, decision: Decision) -> StudyState:
    """Check every rule that a voter checks, and return the next state. Decisions continue after the finish."""
    if state.is_finished and decision.masked_list is not None:
        raise LedgerError(f"the study finished with round {state.final_round}")
    CommandChecker(state).check_commands(decision.commands)
    if not all(verify_record(state.study_id, claim) for claim in decision.incarnation_claims):
        raise LedgerError(f"decision {decision.index} of round {decision.round} has a claim with an invalid signature")
    if decision.masked_list is not None:
        _check_masked_list(state, decision.masked_list)
    return apply_decision(state, decision)


def validate_entry(state: StudyState, entry: Entry) -> StudyState:
    """Check every rule that a voter checks, except those about the model bytes, and return the next state."""
    if state.is_finished:
        _check_closing_entry(state, entry)
    state = functools.reduce(validate_decision, entry.decisions[len(state.decisions) :], state)
    next_state = apply_entry(state, entry)
    if entry.leader not in state.members or entry.next_leader not in next_state.members:
        raise LedgerError(f"entry {entry.round} names a leader that is not a member")
    if len(entry.owner_weights) != len(next_state.members):
        raise LedgerError(f"entry {entry.round} does not have one owner weight for each next member")
    _check_update_list(state, entry)
    _check_exclusions(state, entry)
    _check_masked_entry(state, entry)
    if entry.masking_keys and not entry.rules.has_masking_keys:
        raise LedgerError(f"entry {entry.round} has masking_keys, which format {entry.format_version} lacks")
    if next_state.settings.code and not entry.rules.has_code:
        raise LedgerError(f"entry {entry.round} has the setting code, which format {entry.format_version} lacks")
    check_masking_keys(entry.masking_keys, next_state.members)
    if entry.rules.has_one_way_secure_aggregation:
        check_one_way_setting(state.settings.secure_aggregation, next_state.settings.secure_aggregation)
    if entry.rules.has_contribution_rule and entry.updates and not state.masked_list:
        state.contribution_rule.check_updates(f"entry {entry.round}", entry.updates)
    _check_model(state, entry)
    _check_commands(state, entry)
    _check_approvals(state, entry)
    _check_evaluations(state, entry)
    hashes = (state.checkpoint_hash, state.membership_hash) if entry.rules.has_checkpoints else (b"", b"")
    if (entry.checkpoint_hash, entry.membership_hash) != hashes:
        raise LedgerError(f"entry {entry.round} does not have the checkpoint and membership hashes of its state")
    return next_state


def _check_closing_entry(state: StudyState, entry: Entry) -> None:
    """No revert can apply, so `_check_model` requires the final model."""
    is_upgrade = entry.rules.has_upgrades and get_format_rules(entry.next_format_version).has_closing_entries
    has_other_change = not all(state.can_apply(proposal.change) for proposal in entry.proposals)
    if entry.updates or entry.excluded_updates or has_other_change or (state.is_closed and not is_upgrade):
        raise LedgerError(f"the study finished with round {state.final_round}")


def validate_committed_entry(state: StudyState, committed: CommittedEntry) -> StudyState:
    check_certificate(state.study_id, state.members, hash_value(committed.entry), committed.certificate)
    return validate_entry(state, committed.entry)


def check_update_headers(state: StudyState, headers: Sequence[UpdateHeader]) -> None:
    for header in headers:
        _check_update_header(state, header)
    results = verify_digests([create_signed_digest(state.study_id, header) for header in headers])
    if not all(results):
        name = state.members.get_member(headers[results.index(False)].signer).name
        raise LedgerError(f"the update of {name!r} has an invalid signature")


def _check_update_header(state: StudyState, header: UpdateHeader) -> None:
    if header.signer not in state.members:
        raise LedgerError(f"an update is not from a member of round {state.round + 1}")
    name = state.members.get_member(header.signer).name
    if header.round != state.round + 1 or header.base_model_hash != state.model_hash:
        raise LedgerError(f"the update of {name!r} was not trained for round {state.round + 1} from its base model")
    check_update_fields(
        header.sample_count, header.step_count, metrics=header.metrics, base_model_metrics=header.base_model_metrics
    )
    check_sample_count("evaluation_sample_count", header.evaluation_sample_count)
    if header.metrics or header.base_model_metrics:
        check_unnoised_values(state.settings, f"the metrics in the update of {name!r}")
    check_code_bits(state, header)
    if header.code_hash_prefix != compute_code_hash_prefix(state.settings):
        raise LedgerError(f"the update of {name!r} does not declare the code of round {state.round + 1}")


def _check_update_list(state: StudyState, value: Entry | MaskedList) -> None:
    subject = f"entry {value.round}" if isinstance(value, Entry) else f"the masked list of round {state.round + 1}"
    check_update_headers(state, (*value.updates, *value.excluded_updates))
    if state.settings.privacy is not None:
        spender_keys = {key for account in state.command_state.privacy_accounts if account.runs for key in account.keys}
        if any(header.signer not in spender_keys for header in value.updates):
            raise LedgerError(f"{subject} has an update of a site without a reservation of its privacy budget")
    positions = [state.members.get_merge_position(header.signer) for header in value.updates]
    if positions != sorted(positions):
        raise LedgerError(f"the updates of {subject} are not in group order")
    if value.updates and (state.configuration.is_paused or len(value.updates) < state.min_updates):
        raise LedgerError(f"{subject} merges while the study is paused, or fewer than min_updates updates")
    if exceeds_error_limit(value.updates, state):
        raise LedgerError(f"the narrow updates of {subject} exceed the limit on the rounding error")


def _find_listed_outliers(state: StudyState, value: Entry | MaskedList) -> set[Key]:
    headers = (*value.updates, *value.excluded_updates)
    if len({header.signer for header in headers}) != len(headers):
        raise LedgerError(f"round {state.round + 1} has two updates of one member")
    return state.find_outliers(headers)


def _check_exclusions(state: StudyState, entry: Entry) -> None:
    indices = [state.members.indices[header.signer] for header in entry.updates] + [i for i, _ in entry.excluded]
    if sorted(indices) != list(range(len(state.members))):
        raise LedgerError(f"entry {entry.round} does not list each member once, as merged or as excluded")
    allowed_indices = set(indices) if entry.rules.records_faulty_members else set()
    if list(entry.faulty_members) != sorted(allowed_indices.intersection(entry.faulty_members)):
        raise LedgerError(f"the faulty_members of entry {entry.round} are not distinct, ascending member indices")
    if _find_excluded_keys(state, entry, ExclusionReason.OUTLIER) != _find_listed_outliers(state, entry):
        raise LedgerError(f"entry {entry.round} does not exclude exactly the outliers of its updates")


def _find_excluded_keys(state: StudyState, entry: Entry, reason: ExclusionReason) -> set[Key]:
    return {state.members.keys[index] for index, other_reason in entry.excluded if other_reason == reason}


def _check_masked_list(state: StudyState, masked: MaskedList) -> None:
    """The list is final, so it must satisfy every rule that the entry's list will have to."""
    subject = f"the masked list of round {state.round + 1}"
    if not state.settings.secure_aggregation or len(masked.owner_weights) != len(state.members):
        raise LedgerError(f"{subject} needs secure_aggregation, and one owner weight for each member")
    _check_update_list(state, masked)
    outliers = _find_listed_outliers(state, masked)
    if any(update.signer in outliers for update in masked.updates):
        raise LedgerError(f"{subject} includes an outlier")
    # A decision has no format version. Until the first entry of format 3, a list may precede the upgrade.
    if state.rules.has_contribution_rule or not format_2.is_summable(state.members, masked.updates):
        state.contribution_rule.check_updates(subject, masked.updates)


def _check_masked_entry(state: StudyState, entry: Entry) -> None:
    """With secure aggregation, an entry merges the decided list, or records that its sum is unrecoverable."""
    listed = state.masked_list.updates if state.masked_list else ()
    lost_keys = _find_excluded_keys(state, entry, ExclusionReason.SUM_UNRECOVERABLE)
    is_expected = entry.updates == listed or not (entry.updates and state.settings.secure_aggregation)
    if not is_expected or lost_keys != {update.signer for update in listed if not entry.updates}:
        raise LedgerError(f"entry {entry.round} neither merges its masked list nor records its sum as unrecoverable")


def _check_model(state: StudyState, entry: Entry) -> None:
    """`History` checks that a revert names the model of its round, which `state` does not know."""
    if len(entry.model_hash) != HASH_SIZE or len(entry.manifest_hash) != HASH_SIZE:
        raise LedgerError(f"entry {entry.round} has a malformed model hash")
    reverts = [proposal.change for proposal in entry.proposals if isinstance(proposal.change, Revert)]
    if reverts and (len(reverts) > 1 or entry.updates or not 0 <= reverts[0].round <= state.round):
        raise LedgerError(f"entry {entry.round} has updates or a second revert, or reverts to an uncommitted round")
    if max(list_dropped_rounds(entry.proposals), default=-1) > state.round:
        raise LedgerError(f"entry {entry.round} drops the model of an uncommitted round")
    source = reverts[0] if reverts else state
    if not entry.updates and (entry.model_hash, entry.manifest_hash) != (source.model_hash, source.manifest_hash):
        raise LedgerError(
            f"entry {entry.round} changes the model without updates, to another than round {source.round}'s"
        )


def _check_commands(state: StudyState, entry: Entry) -> None:
    if not entry.rules.has_commands and entry.list_commands():
        raise LedgerError(f"entry {entry.round} has commands, which format {entry.format_version} lacks")
    # The log may have withdrawn an approval that was signed outside it.
    if entry.rules.has_commands and (entry.approvals or entry.pending_proposals):
        raise LedgerError(f"entry {entry.round} of format {entry.format_version} has approvals outside commands")
    CommandChecker(state).check_commands(entry.commands)


def _check_evaluations(state: StudyState, entry: Entry) -> None:
    if len(entry.evaluations) > MAX_ENTRY_EVALUATION_COUNT:
        raise LedgerError(f"entry {entry.round} has more than {MAX_ENTRY_EVALUATION_COUNT} evaluations")
    for evaluation in entry.evaluations:
        check_evaluation(state.study_id, evaluation)
        if evaluation.round > state.round:
            raise LedgerError(f"entry {entry.round} has an evaluation of the uncommitted round {evaluation.round}")


def _check_approvals(state: StudyState, entry: Entry) -> None:
    if not all(verify_record(state.study_id, record) for record in (*entry.approvals, *entry.incarnation_claims)):
        raise LedgerError(f"entry {entry.round} has an approval or an incarnation claim with an invalid signature")
    approvers = index_approvals(entry.approvals)
    for item in format_5_upgrade.list_open_proposals(state, state.command_state) if entry.proposals else ():
        approvers.setdefault(compute_proposal_id(state.study_id, item.proposal), set()).update(item.approvers)
    for proposal in entry.proposals:
        proposal_id = compute_proposal_id(state.study_id, proposal)
        if isinstance(proposal.change, EvaluatorChange):
            raise LedgerError(f"entry {entry.round} lists a change of the evaluators, which only commands apply")
        if not is_approved(proposal.change, approvers.get(proposal_id, set()), state.members):
            is_unanimous = count_required_approvals(proposal.change, state.members) > state.members.majority
            approvers_name = "every member" if is_unanimous else "a majority"
            raise LedgerError(f"proposal {proposal_id.hex()} lacks the approval of {approvers_name}")
