"""Reserves this site's noisy steps in the log, and checks its updates. `ledger/commands/privacy.py` has the rules.

A reservation keeps nothing in the site directory. It names the account from which it was computed, so that of a peer
with an outdated ledger has no effect, and is computed again.
"""

import functools
import logging
from typing import Any

from msgspec.structs import replace

from swarmledger.errors import RequestError
from swarmledger.ledger.commands.privacy import (
    add_reservation,
    check_unnoised_values,
    count_reserved_steps,
    find_account,
)
from swarmledger.ledger.commands.privacy_records import NoisySteps, PrivacyAccount, PrivacyDeclaration, ReserveSteps
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.settings import PrivacyBudget
from swarmledger.peer.local_privacy_accounts import LocalAccount
from swarmledger.peer.peer import Peer
from swarmledger.peer.privacy_accountant import compute_epsilon, find_max_step_count
from swarmledger.peer.queries import refuse_if_forked, require_membership, require_recovery
from swarmledger.round.submit import UpdateRequest

logger = logging.getLogger(__name__)


def refuse_unnoised_values(peer: Peer, subject: str) -> None:
    try:
        check_unnoised_values(peer.history.state.settings, subject)
    except LedgerError as error:
        raise RequestError("privacy_violation", str(error)) from error


async def reserve_steps(peer: Peer, declaration: PrivacyDeclaration, *, is_partial: bool) -> dict[str, Any]:
    """Return once the log has the run's total. With `is_partial`, that is as much of it as the budget permits."""
    if (budget := peer.history.state.settings.privacy) is None:
        raise RequestError("bad_request", "this study has no [privacy], so it records no privacy declaration")
    while True:
        refuse_if_forked(peer)
        require_membership(peer)
        if (state := peer.history.state).is_finished:
            raise RequestError("finished", f"the study finished with round {state.round}")
        account = find_account(state.command_state.privacy_accounts, peer.key)
        assert account is not None
        reserved_count = count_reserved_steps(account, declaration.run_id, declaration.steps.mechanism)
        operation = None
        if reserved_count < declaration.step_count:
            require_recovery(peer)
            other_totals = _list_other_totals(peer, account)
            local_account = LocalAccount(peer.history.genesis, account)
            plan_reservation = functools.partial(_plan_reservation, budget, account, declaration, is_partial)
            operation = await peer.runtime.run_blocking(
                functools.partial(local_account.record_reservation, plan_reservation, other_totals)
            )
        if operation is None:
            return {"step_count": min(reserved_count, declaration.step_count), "epsilon": account.epsilon}
        await peer.commands.submit_command(functools.partial(lambda operation, _: operation, operation))


async def reserve_update(peer: Peer, request: UpdateRequest) -> None:
    """Call it before the first byte of the update is read, because the owners pull its chunks from then on."""
    if request.metrics or request.base_model_metrics or request.evaluation_sample_count is not None:
        refuse_unnoised_values(peer, "metrics, base_model_metrics and evaluation_sample_count")
    if (declaration := request.privacy) is None:
        raise RequestError(
            "privacy_violation",
            "a study with [privacy] refuses an update without a declaration of its noise; train with Opacus and "
            "SwarmCallback, or pass the parameter privacy",
        )
    _check_progress(peer, request, declaration)
    await reserve_steps(peer, declaration, is_partial=False)


def _check_progress(peer: Peer, request: UpdateRequest, declaration: PrivacyDeclaration) -> None:
    """Detect a trainer that declares each round's steps instead of its run's total."""
    if peer.trainer.last_declaration is None:
        return
    round_number, previous = peer.trainer.last_declaration
    is_same_run = replace(previous, step_count=declaration.step_count) == declaration
    if is_same_run and round_number < request.round and declaration.step_count <= previous.step_count:
        raise RequestError(
            "privacy_violation",
            f"the run {declaration.run_id} declares {declaration.step_count} steps for round {request.round}, after "
            f"{previous.step_count} for round {round_number}; its step_count must be the total of all rounds",
        )


def _list_other_totals(peer: Peer, account: PrivacyAccount) -> list[NoisySteps]:
    """Return what this site has spent in other accounts.

    The study's ledger gives a new key under a new name its own account if it is a founder, or if 0.5.0 admitted it.
    """
    site_keys, accounts = peer.consortium.find_site_keys(peer.key), peer.history.state.command_state.privacy_accounts
    others = (other for other in accounts if other is not account and not site_keys.isdisjoint(other.keys))
    return [steps for other in others for steps in other.totals]


def _plan_reservation(
    budget: PrivacyBudget,
    account: PrivacyAccount,
    declaration: PrivacyDeclaration,
    is_partial: bool,
    other_totals: list[NoisySteps],
) -> ReserveSteps | None:
    """Return None if the budget permits no further step."""
    run_id, steps = declaration.run_id, declaration.steps

    def get_epsilon(step_count: int) -> float:
        totals = add_reservation(account, run_id, replace(steps, step_count=step_count)).totals
        # Another machine or version of the library may have computed the account's epsilon.
        return max(account.epsilon, compute_epsilon((*totals, *other_totals), budget.delta))

    step_counts = range(count_reserved_steps(account, run_id, steps.mechanism) + 1, steps.step_count + 1)
    try:
        step_count = find_max_step_count(get_epsilon, step_counts, budget.epsilon)
    except LedgerError as error:
        raise RequestError("privacy_violation", str(error)) from error
    if step_count < steps.step_count:
        message = (
            f"{steps.step_count} steps of the run {run_id} would raise the epsilon of {account.member_name!r} from "
            f"{account.epsilon:g} to {get_epsilon(steps.step_count):g}; the budget is {budget.epsilon:g}"
        )
        if other_count := sum(item.step_count for item in other_totals):
            message += (
                f", and also covers {other_count} steps that this site has reserved elsewhere for the data_set "
                f"{budget.data_set!r}; a study on other records needs its own privacy.data_set"
            )
        if not is_partial:
            raise RequestError("budget_spent", message)
        if other_count:
            logger.warning("%s", message)
    if step_count not in step_counts:
        return None
    return ReserveSteps(run_id, replace(steps, step_count=step_count), hash_value(account), get_epsilon(step_count))
