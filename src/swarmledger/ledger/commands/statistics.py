"""The rules of pooled statistics.

A name has one definition and one value per contributor, forever. Its first declaration fixes the arrays and the
contributors. Each contributor declares the digest of its values, and sends them masked only after that has committed.
So even a site that has lost its disk never sends two values under one mask. The masks cancel only in the sum of all
payloads, which the state machine decodes. No seed is ever released, so no partial sum can be unmasked.
"""

import contextlib
from collections.abc import Callable, Iterable
from typing import Any

from msgspec.structs import replace

from swarmledger.ledger.commands.context import CommandContext
from swarmledger.ledger.commands.statistic_records import (
    DIGEST_SIZE,
    SALT_SIZE,
    AddStatistic,
    DeclareStatistic,
    Definition,
    Statistic,
    StatisticOperation,
    Statistics,
)
from swarmledger.ledger.encoding import LedgerError, encode_value, hash_value
from swarmledger.ledger.masked_sums import MIN_SUM_UPDATE_COUNT
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.statistics import (
    add_payloads,
    check_layout,
    check_recorded_name,
    count_payload_bytes,
    decode_total,
    describe_total,
    list_histogram_names,
)
from swarmledger.text import format_list

# Each entry hashes the statistics as a part of its checkpoint.
MAX_STATE_BYTES = 4 * 1024 * 1024


def find_statistic(statistics: Statistics, name: str) -> Statistic | None:
    return next((statistic for statistic in statistics if statistic.name == name), None)


def check_statistic_operation(operation: StatisticOperation) -> None:
    check_recorded_name("a statistic's name", operation.name)
    if isinstance(operation, DeclareStatistic):
        definition = operation.definition
        if len(operation.digest) != DIGEST_SIZE or (definition and len(definition.salt) != SALT_SIZE):
            raise LedgerError(f"a declaration of the statistic {operation.name!r} has a malformed digest or salt")


def create_statistic(context: CommandContext, statistics: Statistics, name: str, definition: Definition) -> Statistic:
    """Return the statistic that `definition` opens. Raises LedgerError if the rules refuse it."""
    members, selection = context.configuration.members, int.from_bytes(definition.selection, "little")
    if definition.members_hash != hash_value(members.keys):
        raise LedgerError("the members have changed")
    contributors = [member for index, member in enumerate(members) if not selection or selection >> index & 1]
    if (count := len(contributors)) < (min_count := get_min_count(context)):
        raise LedgerError(
            f"a statistic needs at least {min_count} contributors, the larger of {MIN_SUM_UPDATE_COUNT} and "
            f"min_updates; got {count}"
        )
    check_layout(definition.layout, count)
    if not context.rules.dithers_floats and any(spec.has_fraction_flag for spec in definition.layout):
        raise LedgerError("an array with a fraction flag needs ledger format 6")
    statistic = Statistic(
        name,
        definition,
        tuple(member.key for member in contributors),
        tuple(member.name for member in contributors),
        (b"",) * count,
        bytes(count),
        bytes(count_payload_bytes(definition.layout)),
    )
    check_differences(context, statistics, statistic, lambda key: key)
    if len(encode_value((*statistics, statistic))) > MAX_STATE_BYTES:
        raise LedgerError(
            f"with its {len(statistics)} statistics, this one would exceed the study's {MAX_STATE_BYTES} bytes"
        )
    return statistic


def check_differences(
    context: CommandContext, others: Iterable[Statistic], statistic: Statistic, get_site_id: Callable[[Key], Key]
) -> None:
    """The state has no site IDs, so each contributor repeats this check with those of its history."""

    def identify_sites(item: Statistic) -> Statistic:
        return replace(item, keys=tuple(map(get_site_id, item.keys)))

    statistic = identify_sites(statistic)
    for other in others:
        _check_difference(identify_sites(other), statistic, get_min_count(context))


def apply_statistic_operation(
    context: CommandContext, statistics: Statistics, signer: Key, operation: StatisticOperation
) -> Statistics:
    definition = operation.definition if isinstance(operation, DeclareStatistic) else None
    if (previous := find_statistic(statistics, operation.name)) is None and definition is not None:
        with contextlib.suppress(LedgerError):
            statistic = create_statistic(context, statistics, operation.name, definition)
            if signer in statistic.keys:
                return (*statistics, _record_operation(context, statistic, signer, operation))
    # The signer of a second definition has not checked its values against the first.
    if previous is None or definition is not None or not previous.payload_sum or signer not in previous.keys:
        return statistics
    statistic = _record_operation(context, previous, signer, operation)
    return tuple(statistic if item is previous else item for item in statistics)


def abandon_statistics(statistics: Statistics, members: MemberSet) -> Statistics:
    """End each open statistic that waits for a former member, which could otherwise complete it after a readmission."""
    return tuple(_abandon_statistic(item, members) if item.payload_sum else item for item in statistics)


def describe_statistic(statistic: Statistic) -> dict[str, Any]:
    """`statistic` must be released."""
    return {
        "members": list(statistic.member_names),
        "sums": describe_total(statistic.definition.layout, statistic.total),
    }


def describe_missing_total(statistic: Statistic | None, name: str) -> str:
    if statistic is None:
        return f"this site knows of no submission to the statistic {name!r}"
    if statistic.failure is not None:
        return f"the statistic {name!r} will never have a total, because {statistic.failure}; use a new name"
    return (
        f"the statistic {name!r} has no total until these sites submit: {format_list(statistic.list_missing_names())}"
    )


def may_have_total(statistic: Statistic) -> bool:
    """After every declaration, a leader may have received every payload of an abandoned statistic."""
    return statistic.failure is None or all(statistic.digests)


def get_min_count(context: CommandContext) -> int:
    return max(MIN_SUM_UPDATE_COUNT, context.configuration.settings.min_updates or 0)


def _record_operation(
    context: CommandContext, statistic: Statistic, signer: Key, operation: StatisticOperation
) -> Statistic:
    index, digests = statistic.keys.index(signer), statistic.digests
    if isinstance(operation, DeclareStatistic):
        return replace(statistic, digests=(*digests[:index], digests[index] or operation.digest, *digests[index + 1 :]))
    if not digests[index] or statistic.added_flags[index] or len(operation.payload) != len(statistic.payload_sum):
        return statistic
    return _add_payload(context, statistic, index, operation)


def _add_payload(context: CommandContext, statistic: Statistic, index: int, operation: AddStatistic) -> Statistic:
    flags = statistic.added_flags[:index] + b"\1" + statistic.added_flags[index + 1 :]
    payload_sum = add_payloads(statistic.payload_sum, [int.from_bytes(operation.payload)])
    if not all(flags):
        return replace(statistic, added_flags=flags, payload_sum=payload_sum)
    statistic = replace(statistic, added_flags=flags, payload_sum=b"")
    if (total := decode_total(statistic.definition.layout, payload_sum, len(flags))) is None:
        return replace(statistic, failure="its masks do not cancel, which takes a software or memory fault at a site")
    return replace(statistic, total=total, release_round=context.round + 1)


def _abandon_statistic(statistic: Statistic, members: MemberSet) -> Statistic:
    contributors = zip(statistic.keys, statistic.member_names, statistic.added_flags, strict=True)
    if not (names := [name for key, name, is_added in contributors if not is_added and key not in members]):
        return statistic
    failure = f"these sites were removed or replaced before they submitted: {format_list(names)}"
    return replace(statistic, payload_sum=b"", failure=failure)


def _check_difference(earlier: Statistic, statistic: Statistic, min_count: int) -> None:
    earlier_names, names = ({spec.name for spec in item.definition.layout} for item in (earlier, statistic))
    if may_have_total(earlier) and (common_names := earlier_names & names):
        if 0 < (count := _count_other_sites(earlier, statistic) + _count_other_sites(statistic, earlier)) < min_count:
            remedy = "rename the array if it holds another quantity"
            if list_histogram_names(common_names):
                remedy = "a new sample_set if the curve has other samples; with the same ones, it exposes class counts"
            raise LedgerError(
                f"the statistic {earlier.name!r} also has the array {min(common_names)!r}, and its "
                f"contributors differ by only {count}, whose values the difference of both totals would expose; "
                f"pass its members, or {remedy}"
            )


def _count_other_sites(statistic: Statistic, other: Statistic) -> int:
    """Count the contributors that `other` lacks. A site keeps its name if its key is replaced."""
    keys, names = set(other.keys), set(other.member_names)
    contributors = zip(statistic.keys, statistic.member_names, strict=True)
    return sum(key not in keys and name not in names for key, name in contributors)
