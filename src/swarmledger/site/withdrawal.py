"""Finds the newest retained model to which given sites have contributed nothing.

A successor's initial model contains its predecessor's updates, so the answer needs every earlier study's ledger. Site
IDs are those of one study. Across studies, two sites are one if they share a key or a name, which errs on the side of
refusing a model. In a consortium, so are two that `find_site_keys` connects.
"""

import contextlib
from collections.abc import Sequence
from typing import Any

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.governance import Revert
from swarmledger.ledger.history import History
from swarmledger.ledger.members import normalize_name
from swarmledger.ledger.secure_mode import check_mode_separation
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.ledger.site_keys import find_site_keys
from swarmledger.site.directory import DELETED_NAME, Site
from swarmledger.site.reader import SiteReader
from swarmledger.site.site_names import SiteNames
from swarmledger.site.studies import list_founded_paths
from swarmledger.text import format_list


class _Study:
    """A study, or one of its predecessors."""

    def __init__(self, reader: SiteReader) -> None:
        if reader.genesis.is_consortium:
            raise SwarmLedgerError(f"a consortium has no model; pass a study, {reader.site.studies_path / 'NAME'}")
        reader.check_database()
        reader.check_history(0)
        if reader.fork is not None:
            raise SwarmLedgerError(f"the ledger in {reader.site.path} has forked: {reader.fork.describe()}")
        self.reader, self.history, self.sites = reader, reader.history, SiteNames(reader.history)
        self.name = reader.history.state.settings.name
        self.consortium = _read_consortium(reader.site)
        self.withdrawn_ids: set[Key] = set()
        self.inherits_contribution = False

    @property
    def withdrawn_keys(self) -> set[Key]:
        return {key for site_id in self.withdrawn_ids for key in self.sites.keys[site_id]}

    @property
    def withdrawn_names(self) -> set[str]:
        return {name for site_id in self.withdrawn_ids for name in self.sites.names[site_id]}

    def has_contribution(self, round_number: int) -> bool:
        lineage, reverts = self.history.retained.lineage, self.history.scoreboard.index.reverts
        return self.inherits_contribution or bool(lineage.find_contributors(self.withdrawn_keys, round_number, reverts))

    def list_retained_rounds(self) -> list[int]:
        return [] if (self.reader.site.path / DELETED_NAME).exists() else list(self.history.retained.model_hashes)


def _read_consortium(site: Site) -> History | None:
    """Return the consortium's ledger if it is complete. It links the keys that a study removes and admits apart."""
    if site.config.is_consortium_study:
        with contextlib.suppress(SwarmLedgerError), SiteReader(Site(site.root_path)) as reader:
            reader.check_database()
            reader.check_history(0)
            return reader.history
    return None


def find_model_without(site: Site, site_texts: Sequence[str], predecessors: Sequence[Site]) -> dict[str, Any]:
    """Each of `site_texts` is a present or former name, fingerprint or site ID."""
    with contextlib.ExitStack() as stack:
        studies = [_Study(stack.enter_context(SiteReader(site)))]
        while predecessor := studies[-1].reader.genesis.predecessor:
            directory = _find_predecessor(studies[-1], predecessor.study_id, predecessors)
            studies.append(study := _Study(stack.enter_context(SiteReader(directory))))
            if study.reader.describe_round(predecessor.round)["entry_hash"] != predecessor.entry_hash.hex():
                raise SwarmLedgerError(
                    f"round {predecessor.round} in {directory.path} is not the one that was continued"
                )
        _check_consortium_ledgers(studies)
        for text in site_texts:
            _select_site(studies, text)
        _link_sites(studies)
        for index in reversed(range(len(studies))):
            if predecessor := studies[index].reader.genesis.predecessor:
                studies[index].inherits_contribution = studies[index + 1].has_contribution(predecessor.round)
        for study in studies:
            if rounds := [number for number in study.list_retained_rounds() if not study.has_contribution(number)]:
                return _describe_model(studies, study, rounds[-1])
        raise SwarmLedgerError(
            f"no retained model of {format_list([study.name for study in studies])} is without "
            f"{format_list(site_texts)}; found a new study from the first initial model, with "
            "retention.keep_before_first_contribution = true"
        )


def _check_consortium_ledgers(studies: Sequence[_Study]) -> None:
    """Require the consortium's admission of every key, unless the studies have had only the first one's founders."""
    key_sets = [{*study.history.departures, *study.history.state.members.keys} for study in studies]
    founder_keys = {founder.key for founder in studies[-1].history.genesis.founders}
    has_admission = any(keys - founder_keys for keys in key_sets)
    consortia = [study.consortium for study in studies if study.consortium]
    for study, keys in zip(studies, key_sets, strict=True):
        if has_admission and study.history.genesis.origin is not None:
            if not any(all(map(consortium.find_name, keys)) for consortium in consortia):
                raise SwarmLedgerError(
                    f"{study.reader.site.root_path} lacks the consortium's entries that show which keys of "
                    f"{study.name} are one site; repeat this at a member whose peer has caught up"
                )


def _find_predecessor(study: _Study, study_id: bytes, candidates: Sequence[Site]) -> Site:
    site = study.reader.site
    sibling_paths = list_founded_paths(Site(site.root_path)) if site.config.is_consortium_study else []
    for candidate in (*candidates, *map(Site, sibling_paths)):
        if hash_value(candidate.read_genesis()) == study_id:
            return candidate
    raise SwarmLedgerError(
        f"the initial model of {study.name} is from the study {study_id.hex()}, to which the site may have "
        "contributed; pass a site directory of that study with --predecessor"
    )


def _select_site(studies: Sequence[_Study], text: str) -> None:
    name, fingerprint = normalize_name(text), text.strip().lower().replace("-", "")
    for study in studies:
        site_ids = [
            site_id
            for site_id, keys in study.sites.keys.items()
            if name in study.sites.names[site_id]
            or any(format_fingerprint(key).replace("-", "") == fingerprint for key in keys)
        ]
        if len(site_ids) > 1:
            raise SwarmLedgerError(
                f"{len(site_ids)} sites of {study.name} have had the name {name!r}; pass --without for one or more of "
                f"their site IDs, the oldest of which is first: {format_list(list(map(format_fingerprint, site_ids)))}"
            )
        if site_ids:
            study.withdrawn_ids.update(site_ids)
            return
    names = sorted({name for study in studies for names in study.sites.names.values() for name in names})
    raise SwarmLedgerError(f"no site has had the name or fingerprint {text!r}; the names are {format_list(names)}")


def _link_sites(studies: Sequence[_Study]) -> None:
    """Select the withdrawn sites in the other studies, until no study learns a further key or name."""
    has_changed = True
    while has_changed:
        has_changed = False
        for study in studies:
            keys = {key for other in studies if other is not study for key in other.withdrawn_keys}
            for consortium in filter(None, (other.consortium for other in studies)):
                keys = keys.union(*(find_site_keys(consortium, key) for key in keys | study.withdrawn_keys))
            names = {name for other in studies if other is not study for name in other.withdrawn_names}
            # Within a study, the ledger tells two sites of one name apart.
            names -= study.withdrawn_names
            for site_id, site_keys in study.sites.keys.items():
                if site_id not in study.withdrawn_ids and (site_keys & keys or study.sites.names[site_id] & names):
                    study.withdrawn_ids.add(site_id)
                    has_changed = True


def _describe_model(studies: Sequence[_Study], study: _Study, round_number: int) -> dict[str, Any]:
    history, model_hash = study.history, study.history.model_hashes[round_number]
    notes = [note for item in studies for note in _list_notes(item)]
    if model_hash not in study.reader.models.list_models():
        notes.append("This site has not downloaded that model yet; export it at another site.")
    return {
        "without": sorted({name for item in studies for name in item.withdrawn_names}),
        "study": study.name,
        "study_id": history.state.study_id.hex(),
        "directory": str(study.reader.site.path),
        "committed_round": history.state.round,
        "round": round_number,
        "model_hash": model_hash.hex(),
        "next_step": _choose_next_step(studies[0], study, round_number),
        "successor_members": _list_successor_members(studies[0]),
        "affected_rounds": {
            item.name: rounds
            for item in studies
            if (rounds := list(filter(item.has_contribution, item.list_retained_rounds())))
        },
        "notes": notes,
    }


def _list_successor_members(study: _Study) -> list[str] | None:
    """Without `--members`, a consortium's successor would also invite the withdrawn sites. Other studies give None."""
    if study.reader.genesis.origin is None:
        return None
    withdrawn_keys = study.withdrawn_keys
    return sorted(member.name for member in study.history.state.members if member.key not in withdrawn_keys)


def _choose_next_step(newest_study: _Study, study: _Study, round_number: int) -> str:
    history, model_hash = study.history, study.history.model_hashes[round_number]
    if not newest_study.has_contribution(newest_study.history.state.round):
        return "none"
    try:
        check_mode_separation(history, Revert(round_number, model_hash, b""), model_hash)
    except LedgerError:
        return "successor"
    return "revert" if study is newest_study and not history.state.is_finished else "successor"


def _list_notes(study: _Study) -> list[str]:
    history, keys, notes = study.history, study.withdrawn_keys, []
    if names := [member.name for member in history.state.members if member.key in keys]:
        if not history.state.is_finished:
            notes.append(f"Remove these members of {study.name} first, and repeat this audit: {format_list(names)}.")
    for new_key, old_key in history.replaced_keys.items():
        if (new_key in keys) != (old_key in keys):
            other_key = old_key if new_key in keys else new_key
            notes.append(
                f"{study.sites.get_label(new_key)} replaced {study.sites.get_label(old_key)} in {study.name} as a new "
                f"site. If it has the same data, add --without {format_fingerprint(other_key)}."
            )
    for model in study.reader.command_state.published_models:
        if model.publisher_key in keys and not model.is_retracted:
            notes.append(f"{model.publisher_name} has published {model.name!r} in {study.name}; see `model retract`.")
    return notes
