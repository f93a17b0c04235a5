"""If two studies share an initial model and either is secure, they take their first sums from the same sites.

If a site trains alike in two studies, the sum of {a, b, c, d} minus that of {a, b, c} is the update of d. So each such
study has the same founders, `min_first_updates` is their number, and nobody joins before the first merge. The studies
of a sweep are founded together. A later study must invite exactly the sites of the earlier sum, and needs all of them.
"""

import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from swarmledger.consortium.founding import Draft
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.history import History
from swarmledger.ledger.secure_mode import is_secure_after
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.site.directory import DRAFT_NAME, GENESIS_NAME, SECURE_NAME, Site, read_genesis
from swarmledger.site.reader import SiteReader
from swarmledger.site.studies import has_genesis, list_archived_paths, list_study_paths
from swarmledger.text import format_list


class FirstSum(NamedTuple):
    study_name: str
    is_secure: bool
    """Whether the study is secure now, or has a proposal to become so."""
    keys: frozenset[Key] | None
    """None until they are known, and empty if the study has finished without a sum."""


def list_related_paths(site: Site, templates: Sequence[Genesis]) -> list[Path]:
    """Return the directories of the site's other studies that have the initial model of `templates`."""
    names = {template.settings.name for template in templates}
    model_hashes = {template.model_hash for template in templates}
    paths = (path for path in (*list_study_paths(site), *list_archived_paths(site)) if path.name not in names)
    return [path for path in paths if _read_template(path).model_hash in model_hashes]


def is_or_becomes_secure(state: StudyState) -> bool:
    changes = (item.proposal.change for item in state.command_state.proposals)
    return state.settings.secure_aggregation or any(is_secure_after(change, False) for change in changes)


def describe_first_sum(history: History, state: StudyState) -> FirstSum:
    """`state` includes the decisions of the open round."""
    genesis, first_rounds = history.genesis, history.retained.lineage.first_rounds
    keys = None
    if history.is_complete and (first_rounds or state.is_finished):
        first_round = min((rounds[0] for rounds in first_rounds.values()), default=0)
        keys = frozenset(key for key, rounds in first_rounds.items() if rounds[0] == first_round)
    elif _waits_for_founders(genesis, state):
        keys = frozenset(founder.key for founder in genesis.founders)
    return FirstSum(genesis.settings.name, is_or_becomes_secure(state), keys)


def read_first_sum(path: Path) -> FirstSum:
    """The study's peer must not run in this process. An unfounded, damaged or archived one has unknown sites."""
    was_secure = (path / SECURE_NAME).exists()
    if has_genesis(path):
        with contextlib.suppress(SwarmLedgerError), SiteReader(Site(path)) as reader:
            first_sum = describe_first_sum(reader.history, reader.open_state)
            # A damaged ledger may end before the switch to secure aggregation.
            return first_sum._replace(is_secure=True) if was_secure and reader.database_error else first_sum
    return FirstSum(path.name, was_secure or _read_template(path).settings.secure_aggregation, None)


def find_first_sum_keys(related: Sequence[FirstSum], templates: Sequence[Genesis]) -> frozenset[Key] | None:
    """Return the sites from which `templates` must take their first sums, or None for any."""
    is_secure = any(template.settings.secure_aggregation for template in templates)
    names_by_keys = {item.keys: item.study_name for item in related if is_secure or item.is_secure}
    names_by_keys.pop(frozenset(), None)
    if None in names_by_keys:
        raise RequestError(
            "invalid_proposal",
            f"the study {names_by_keys[None]!r} has the same initial model and no merge yet in this site's ledger, and "
            "with secure aggregation both first sums must be from the same sites; wait for that merge, propose both "
            "studies with one --sweep, or use another initial model, which is the only remedy for an archived study",
        )
    if len(names_by_keys) > 1:
        raise RequestError(
            "invalid_proposal",
            f"the studies {format_list(sorted(names_by_keys.values()))} have the same initial model and first sums "
            "from different sites, and a difference could reveal a masked update; use another initial model",
        )
    return next(iter(names_by_keys), None)


def needs_fixed_founders(related: Sequence[FirstSum], templates: Sequence[Genesis]) -> bool:
    """Return whether each of `templates` needs `min_first_updates`."""
    is_secure_sweep = len(templates) > 1 and any(template.settings.secure_aggregation for template in templates)
    return find_first_sum_keys(related, templates) is not None or is_secure_sweep


def check_first_sums(
    related: Sequence[FirstSum], drafts: Sequence[Draft], invited_keys: Sequence[Key], min_founder_count: int
) -> None:
    """Refuse a proposal whose first sums could be subtracted from each other, or from one of `related`."""
    templates = [draft.template for draft in drafts]
    keys = find_first_sum_keys(related, templates)
    is_fixed = all(template.settings.min_first_updates is not None for template in templates)
    has_same_sites = keys is None or (set(invited_keys) == keys and min_founder_count == len(keys))
    if needs_fixed_founders(related, templates) and not (is_fixed and has_same_sites):
        raise RequestError(
            "invalid_proposal",
            "another study has the same initial model, and the difference of two first sums from other sites could "
            "reveal a masked update; propose the study at a site of that study, or with another initial model",
        )


def check_late_secure_aggregation(site: Site, history: History, find_history: Callable[[str], History | None]) -> None:
    """Refuse to turn secure aggregation on for a first sum whose sites no proposal has compared with the others.

    `site` is the study's directory. `find_history` returns the ledger of the site's running study with a name.
    """
    genesis = history.genesis
    if history.state.model_hash != genesis.model_hash:
        return
    for path in list_related_paths(Site(site.root_path), [genesis]):
        if not (_waits_for_founders(genesis, history.state) and _has_same_first_sum(find_history(path.name), genesis)):
            raise RequestError(
                "invalid_proposal",
                f"the study {path.name!r} has the same initial model, and the difference of two first sums could "
                "reveal a masked update; create a study with secure_aggregation = true instead",
            )


def _waits_for_founders(genesis: Genesis, state: StudyState) -> bool:
    """A majority can lower or unset `min_first_updates` after the founding."""
    counts = genesis.settings.min_first_updates, state.settings.min_first_updates
    return all(count == len(genesis.founders) for count in counts)


def _has_same_first_sum(history: History | None, genesis: Genesis) -> bool:
    """Return whether the study with the ledger `history` is bound to the founders of `genesis`.

    Its own genesis is no proof, even if that is secure, because a majority can unset `min_first_updates`.
    """
    keys = describe_first_sum(history, history.state).keys if history is not None else None
    return keys == frozenset(item.key for item in genesis.founders)


def _read_template(path: Path) -> Genesis:
    """The draft stands in for a damaged genesis, which must not keep the site out of its other studies."""
    try:
        return read_genesis(path / GENESIS_NAME)
    except SwarmLedgerError:
        return read_genesis(path / DRAFT_NAME)
