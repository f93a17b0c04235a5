"""This site's submissions to pooled statistics, and their totals. `ledger/commands/statistics.py` has the rules.

A submission keeps nothing on the disk. Each step follows from the committed state, so a repeated request continues it.
"""

import functools
import itertools
from collections.abc import Collection, Mapping
from typing import Any

from swarmledger.errors import RequestError
from swarmledger.ledger.commands.statistic_records import (
    SALT_SIZE,
    AddStatistic,
    DeclareStatistic,
    Definition,
    Statistic,
    StatisticOperation,
)
from swarmledger.ledger.commands.statistics import (
    check_differences,
    create_statistic,
    describe_missing_total,
    describe_statistic,
    find_statistic,
    get_min_count,
    may_have_total,
)
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.members import MemberSet, normalize_name
from swarmledger.ledger.signing import Key
from swarmledger.ledger.statistics import (
    ArrayValues,
    Layout,
    add_fraction_flags,
    check_name,
    check_recorded_name,
    create_layout,
)
from swarmledger.masking.statistics import compute_digest, create_payload, mask_payload
from swarmledger.peer.peer import Peer
from swarmledger.peer.privacy import refuse_unnoised_values
from swarmledger.peer.queries import (
    read_commands,
    refuse_if_forked,
    require_admission,
    require_history,
    require_known_decisions,
    require_membership,
    require_recovery,
    wait_for_leader_log,
)
from swarmledger.peer.statistic_exposure import find_aliases, find_histogram_aliases, isolates_sites, recover_own_arrays
from swarmledger.text import format_list


async def submit_statistics(
    peer: Peer, name: str, arrays: Mapping[str, ArrayValues], member_names: Collection[str] | None
) -> dict[str, Any]:
    """Return once the log has this site's masked `arrays`. Without `member_names`, every member contributes."""
    _refuse_consortium(peer)
    refuse_unnoised_values(peer, "statistics")
    names = None if member_names is None else set(map(normalize_name, member_names))
    try:
        check_recorded_name("a statistic's name", name)
        layout = create_layout(arrays)
        require_recovery(peer)
        await wait_for_leader_log(peer)
        while isinstance(result := await _create_operation(peer, name, layout, arrays, names), StatisticOperation):
            await peer.commands.submit_command(functools.partial(lambda operation, _: operation, result))
    except LedgerError as error:
        raise RequestError("invalid_statistics", str(error)) from error
    return {"members": list(result.member_names), "missing_members": result.list_missing_names()}


async def wait_for_total(peer: Peer, name: str, wait_seconds: float) -> dict[str, Any]:
    def has_ended() -> bool:
        statistic = _find_committed_statistic(peer, name)
        return statistic is not None and not statistic.payload_sum

    _refuse_consortium(peer)
    if not await peer.stepper.wait_until(has_ended, wait_seconds):
        refuse_if_forked(peer)
        await require_known_decisions(peer)
        await wait_for_leader_log(peer)
    refuse_if_forked(peer)
    if (statistic := _find_committed_statistic(peer, name)) is not None and statistic.total:
        return describe_statistic(statistic)
    if statistic is not None and statistic.failure is not None:
        raise RequestError("abandoned", describe_missing_total(statistic, name))
    require_admission(peer)
    raise RequestError("not_released", describe_missing_total(statistic, name))


async def _create_operation(
    peer: Peer, name: str, layout: Layout, arrays: Mapping[str, ArrayValues], member_names: set[str] | None
) -> StatisticOperation | Statistic:
    """Return the submission's next command, or the statistic once it has this site's values."""
    refuse_if_forked(peer)
    require_membership(peer)
    state, definition = peer.history.state, None
    if (statistic := _find_committed_statistic(peer, name)) is None:
        check_name("a statistic's name", name)
        for spec in layout:
            check_name("an array's name", spec.name)
        layout = add_fraction_flags(layout) if state.rules.dithers_floats else layout
        selection = b"" if member_names is None else _select_members(state.members, member_names)
        definition = Definition(layout, peer.runtime.create_token(SALT_SIZE), hash_value(state.members.keys), selection)
        statistic = create_statistic(state, state.command_state.statistics, name, definition)
    contributor_key = await _find_contributor_key(peer, statistic)
    _check_contributors(peer, statistic, contributor_key, member_names)
    _check_same_layout(statistic, layout)
    if contributor_key != peer.key:
        # Only that key can compute the digest, so the values cannot be compared.
        return statistic
    payload = await peer.runtime.run_blocking(
        lambda: create_payload(peer.signer, state.study_id, statistic, arrays, has_dither=state.rules.dithers_floats)
    )
    index, digest = statistic.keys.index(peer.key), compute_digest(peer.signer, statistic, payload)
    if not statistic.digests[index]:
        await _check_site_differences(peer, statistic)
        await _check_combinations(peer, statistic, arrays)
        return DeclareStatistic(name, digest, definition)
    if statistic.digests[index] != digest:
        raise RequestError(
            "conflicting_statistics",
            f"{peer.config.name!r} has submitted other values to the statistic {name!r}, which cannot be changed; "
            "repeat those values, or use a new name at every site",
        )
    if statistic.added_flags[index]:
        return statistic
    masked = await peer.runtime.run_blocking(lambda: mask_payload(peer.signer, state.study_id, statistic, payload))
    return AddStatistic(name, masked)


async def _find_contributor_key(peer: Peer, statistic: Statistic) -> Key:
    """Return the former key under which this site has submitted to `statistic`, or else its current key."""
    members, flags = peer.history.state.members, zip(statistic.keys, statistic.added_flags, strict=True)
    former_keys = [key for key, is_added in flags if is_added and key not in members]
    if peer.key in statistic.keys or not former_keys:
        return peer.key
    await require_history(peer, 0)
    get_site_id = peer.history.scoreboard.index.sites.get_site_id
    return next((key for key in former_keys if get_site_id(key) == get_site_id(peer.key)), peer.key)


async def _check_site_differences(peer: Peer, statistic: Statistic) -> None:
    """Compare the contributors by site ID, which survives a change of both the name and the key."""
    state = peer.history.state
    earlier = list(itertools.takewhile(lambda item: item.name != statistic.name, state.command_state.statistics))
    if any(key not in state.members for item in earlier for key in item.keys):
        await require_history(peer, 0)
        check_differences(state, earlier, statistic, peer.history.scoreboard.index.sites.get_site_id)


async def _check_combinations(peer: Peer, statistic: Statistic, arrays: Mapping[str, ArrayValues]) -> None:
    """An open statistic counts if it precedes `statistic` or has this site's values, so two never block each other."""
    state = peer.history.state
    earlier = list(itertools.takewhile(lambda item: item.name != statistic.name, state.command_state.statistics))
    submitted = {
        item.name: item
        for item in state.command_state.statistics
        if peer.key in item.keys and item.added_flags[item.keys.index(peer.key)]
    }
    others = list(filter(may_have_total, ({item.name: item for item in earlier} | submitted).values()))
    if all(item.keys == statistic.keys for item in others):
        return
    if any(key not in state.members for item in others for key in item.keys):
        await require_history(peer, 0)
    get_site_id, min_count = peer.history.scoreboard.index.sites.get_site_id, get_min_count(state)
    commands = await read_commands(peer, state, AddStatistic) if submitted else []

    def check_arrays() -> None:
        own_arrays = [
            recover_own_arrays(peer.signer, state.study_id, submitted[operation.name], operation.payload)
            for operation in (command.operation for command in commands if command.signer == peer.key)
            if isinstance(operation, AddStatistic) and operation.name in submitted
        ]
        values = {name: array.values for name, array in arrays.items()}
        for name in arrays:
            aliases = find_aliases(name, values[name], own_arrays) | find_histogram_aliases(name, values, own_arrays)
            related = [item for item in others if any(spec.name in aliases for spec in item.definition.layout)]
            if isolates_sites(related, statistic, get_site_id, min_count):
                raise LedgerError(
                    f"the statistics {format_list([repr(item.name) for item in related])} have the array {name!r}, or "
                    "this site's values or class counts of it under another name, and a combination of the totals "
                    f"would expose fewer than {min_count} sites; pass the members of one of them"
                )

    await peer.runtime.run_blocking(check_arrays)


def _find_committed_statistic(peer: Peer, name: str) -> Statistic | None:
    return find_statistic(peer.history.state.command_state.statistics, name)


def _refuse_consortium(peer: Peer) -> None:
    if peer.history.genesis.is_consortium:
        raise RequestError(
            "bad_request", "a consortium has no statistics; use a study's directory, SITE_DIR/studies/NAME"
        )


def _select_members(members: MemberSet, names: set[str]) -> bytes:
    indices = {member.name: index for index, member in enumerate(members)}
    if not names or not names <= indices.keys():
        raise LedgerError(f"members must name members of the study, got {sorted(names - indices.keys())[:10]}")
    return sum(1 << indices[name] for name in names).to_bytes(-(-len(members) // 8), "little")


def _check_contributors(peer: Peer, statistic: Statistic, key: Key, member_names: set[str] | None) -> None:
    """A site's values enter a total of selected sites only if its own request names them."""
    subject, names = f"the statistic {statistic.name!r}", format_list(statistic.member_names)
    if statistic.failure is not None:
        raise RequestError("abandoned", describe_missing_total(statistic, statistic.name))
    if key not in statistic.keys:
        raise LedgerError(f"this key of {peer.config.name!r} is not among the fixed contributors of {subject}: {names}")
    if statistic.definition.selection if member_names is None else member_names != set(statistic.member_names):
        raise LedgerError(f"the first submission fixed the contributors of {subject}, so members must be: {names}")
    if len(statistic.keys) < peer.config.require_min_updates:
        raise RequestError(
            "requirement_unmet",
            f"peer.toml has require_min_updates = {peer.config.require_min_updates}, but {subject} has "
            f"{len(statistic.keys)} contributors",
        )


def _check_same_layout(statistic: Statistic, layout: Layout) -> None:
    expected, actual = ({spec.name: spec.describe() for spec in item} for item in (statistic.definition.layout, layout))
    for name in sorted(expected.keys() | actual.keys()):
        if expected.get(name) != actual.get(name):
            raise LedgerError(
                f"the array {name!r} is {actual.get(name, 'missing')} here, but {expected.get(name, 'missing')} in "
                f"the first submission to the statistic {statistic.name!r}"
            )
