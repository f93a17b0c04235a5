"""Evaluators: sites that follow the ledger and score models, and are outside the member set.

An evaluator is admitted and removed by an ordinary proposal. No majority counts an evaluator, so such a proposal
needs no entry: the decision or entry that completes its majority applies it, after that record's commands. Decisions
continue after the finish, and so do these changes.
"""

import contextlib
from collections.abc import Iterable
from typing import Any, NamedTuple

from msgspec.structs import replace

from swarmledger.ledger.commands.records import AppliedChange, CommandState
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Position
from swarmledger.ledger.governance import (
    AddEvaluator,
    Configuration,
    EvaluatorChange,
    RemoveEvaluator,
    apply_proposal,
    is_approved,
)
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key, format_fingerprint


class Admission(NamedTuple):
    evaluator: Member
    round: int
    removal: AppliedChange | None


def apply_evaluator_changes(
    configuration: Configuration, state: CommandState, position: Position
) -> tuple[Configuration, CommandState]:
    """Apply and end the approved changes of the evaluators. `position` is that of the record that approves them."""
    approved = [
        item
        for item in state.proposals
        if isinstance(item.proposal.change, EvaluatorChange)
        and is_approved(item.proposal.change, set(item.approvers), configuration.members)
    ]
    if not approved:
        return configuration, state
    applied, next_sequences = list(state.evaluator_changes), dict(state.next_sequences)
    # Removals come first, because they make room below the limit.
    for item in sorted(approved, key=lambda item: isinstance(item.proposal.change, AddEvaluator)):
        with contextlib.suppress(LedgerError):
            configuration = apply_proposal(configuration, item.proposal)
            applied.append(AppliedChange(*position, item.proposal))
            if isinstance(change := item.proposal.change, AddEvaluator):
                # Its scores must supersede those of an earlier key with its name.
                next_sequences[change.member.key] = max(next_sequences.values()) + 1
    proposals = tuple(
        item
        for item in state.proposals
        if item not in approved and item.proposal.generation == configuration.get_generation(item.proposal.change)
    )
    return configuration, replace(
        state, proposals=proposals, next_sequences=tuple(next_sequences.items()), evaluator_changes=tuple(applied)
    )


def list_admissions(changes: Iterable[AppliedChange]) -> list[Admission]:
    """Return every admission in its order. A key has one for each time that it was admitted."""
    admissions, indices = list[Admission](), dict[Key, int]()
    for applied in changes:
        match applied.proposal.change:
            case AddEvaluator(member):
                indices[member.key] = len(admissions)
                admissions.append(Admission(member, applied.round, None))
            case RemoveEvaluator(_, key):
                admissions[indices[key]] = admissions[indices[key]]._replace(removal=applied)
    return admissions


def describe_admission(admission: Admission) -> dict[str, Any]:
    return {
        "name": admission.evaluator.name,
        "fingerprint": format_fingerprint(admission.evaluator.key),
        "admitted_in_round": admission.round,
        "removed_in_round": admission.removal and admission.removal.round,
    }
