"""The rules of the privacy budget.

1. The genesis fixes `[privacy]`.
2. Each site has one account, which only grows. Reverts, exclusions and changes of the members leave it as it is.
3. A reservation applies if its epsilon is within the budget, and was computed for the signer's current account.
4. No value that depends on a site's records enters the log without noise.

Only the signer runs the accountant, whose floating-point results depend on the machine. The state machine compares and
stores its epsilon, together with the steps from which anybody can recompute it.
"""

from collections.abc import Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from swarmledger.ledger.commands.context import CommandContext
from swarmledger.ledger.commands.model_records import PublishModel, ScoreModel
from swarmledger.ledger.commands.privacy_records import NoisySteps, PrivacyAccount, PrivacyAccounts, ReserveSteps
from swarmledger.ledger.commands.records import Evaluate, Operation
from swarmledger.ledger.commands.statistic_records import StatisticOperation
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.governance import AddMember, JoinChange, ReplaceMember
from swarmledger.ledger.members import Member
from swarmledger.ledger.settings import PrivacyBudget, StudySettings
from swarmledger.ledger.signing import Key, format_fingerprint

# Each entry hashes the accounts as a part of its checkpoint.
MAX_MECHANISM_COUNT = 100
_MAX_RUN_COUNT = 8
"""An older run that declares again spends its whole total again."""


def check_unnoised_values(settings: StudySettings, subject: str) -> None:
    """Refuse `subject` in a study with a budget."""
    if settings.privacy is not None:
        raise LedgerError(f"a study with [privacy] refuses {subject}, which would reveal the records without noise")


def check_private_operation(settings: StudySettings, operation: Operation) -> None:
    if isinstance(operation, Evaluate | ScoreModel):
        check_unnoised_values(settings, "scores")
    elif isinstance(operation, StatisticOperation):
        check_unnoised_values(settings, "statistics")
    elif isinstance(operation, PublishModel):
        check_unnoised_values(settings, "published models")


def find_account(accounts: PrivacyAccounts, key: Key) -> PrivacyAccount | None:
    return next((account for account in accounts if key in account.keys), None)


def count_reserved_steps(account: PrivacyAccount, run_id: str, mechanism: tuple[float, float]) -> int:
    counts = (steps.step_count for item, steps in account.runs if (item, steps.mechanism) == (run_id, mechanism))
    return next(counts, 0)


def add_reservation(account: PrivacyAccount, run_id: str, steps: NoisySteps) -> PrivacyAccount:
    """Return `account` with the run's total `steps`, and its former epsilon. Raises LedgerError beyond the limits."""
    if (added_count := steps.step_count - count_reserved_steps(account, run_id, steps.mechanism)) <= 0:
        return account
    counts = {item.mechanism: item.step_count for item in account.totals}
    counts[steps.mechanism] = counts.get(steps.mechanism, 0) + added_count
    if len(counts) > MAX_MECHANISM_COUNT:
        raise LedgerError(
            f"{account.member_name!r} has used {MAX_MECHANISM_COUNT} pairs of noise_multiplier and sampling_rate, "
            "which is the limit; continue with one of them"
        )
    total = NoisySteps(*steps.mechanism, counts[steps.mechanism])
    try:
        # A checkpoint with a total outside the field's range could not be decoded.
        msgspec.convert(msgspec.structs.astuple(total), NoisySteps)
    except msgspec.ValidationError as error:
        raise LedgerError(f"{account.member_name!r} cannot have a total of {total}: {error}") from None
    other_runs = [run for run in account.runs if (run[0], run[1].mechanism) != (run_id, steps.mechanism)]
    return replace(
        account,
        totals=tuple(NoisySteps(*mechanism, count) for mechanism, count in counts.items()),
        runs=(*other_runs, (run_id, steps))[-_MAX_RUN_COUNT:],
    )


def apply_reservation(
    context: CommandContext, accounts: PrivacyAccounts, signer: Key, operation: ReserveSteps
) -> PrivacyAccounts:
    """A finished study's accounts are final, because its successor starts from them."""
    budget, account = context.configuration.settings.privacy, find_account(accounts, signer)
    if budget is None or account is None or context.is_finished or operation.account_hash != hash_value(account):
        return accounts
    if not account.epsilon <= operation.epsilon <= budget.epsilon:
        return accounts
    try:
        updated = add_reservation(account, operation.run_id, operation.steps)
    except LedgerError:
        return accounts
    updated = replace(updated, epsilon=operation.epsilon, changed_round=context.round + 1)
    return tuple(updated if item is account else item for item in accounts)


def open_accounts(inherited: PrivacyAccounts, founders: Iterable[Member]) -> PrivacyAccounts:
    return admit_members(inherited, map(AddMember, founders))


def admit_members(accounts: PrivacyAccounts, changes: Iterable[JoinChange]) -> PrivacyAccounts:
    """Give each admitted key an account. In doubt it gets earlier spending, which is the safe error.

    A key continues the account of itself, of its `site_id` or of its name. A replacement under another name may be the
    same site, so it continues the replaced member's. With a copy, the site could spend the remainder under each name.
    """
    result = list(accounts)
    key_indices = {key: index for index, account in enumerate(result) for key in account.keys}
    name_indices = {name: index for index, account in enumerate(result) for name, _ in account.other_names}
    name_indices |= {account.member_name: index for index, account in enumerate(result)}
    for change in changes:
        key, name = change.member.key, change.member.name
        default_index = key_indices[change.key] if isinstance(change, ReplaceMember) else len(result)
        index = key_indices.get(key, key_indices.get(change.site_id, name_indices.get(name, default_index)))
        if index == len(result):
            result.append(PrivacyAccount(name, (key,)))
        keys = (*(item for item in result[index].keys if item != key), key)
        other_names = tuple(item for item in _list_names(result[index]) if item[0] != name)
        result[index] = replace(result[index], member_name=name, keys=keys, other_names=other_names)
        key_indices[key] = name_indices[name] = index
    return tuple(result)


def _list_names(account: PrivacyAccount) -> list[tuple[str, Key]]:
    return [*account.other_names, (account.member_name, account.keys[-1])]


def describe_privacy(budget: PrivacyBudget, accounts: PrivacyAccounts) -> dict[str, Any]:
    """`sites` includes the former members, and has an account once for each of its names."""
    sites = [
        {
            "member": name,
            "fingerprint": format_fingerprint(key),
            "epsilon": account.epsilon,
            "steps": [msgspec.structs.asdict(steps) for steps in account.totals],
        }
        for account in accounts
        for name, key in _list_names(account)
    ]
    return msgspec.structs.asdict(budget) | {"sites": sites}
