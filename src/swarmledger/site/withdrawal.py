"""Finds the newest retained model to which given sites have contributed nothing, and every model to which they have.

A successor's initial model contains its predecessor's updates, so the answer needs every earlier study's ledger. Site
IDs are those of one study. Across studies, two sites are one if they share a key or a name, which errs on the side of
refusing a model. In a consortium, so are two that `find_site_keys` connects.
"""

import contextlib
from collections.abc import Sequence
from typing import Any

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.commands.studies import iterate_studies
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
from swarmledger.site.withdrawal_steps import (
    DeletionStep,
    create_audit_step,
    is_abandoned,
    list_dropping_steps,
    list_ending_steps,
)
from swarmledger.text import format_list


class _Study:
    """The audited study, one of its predecessors, or another study of its consortium."""

    def __init__(self, reader: SiteReader, consortium: History | None) -> None:
        if reader.genesis.is_consortium:
            raise SwarmLedgerError(f"a consortium has no model; pass a study, {reader.site.studies_path / 'NAME'}")
        reader.check_database()
        reader.check_history(0)
        if reader.fork is not None:
            raise SwarmLedgerError(f"the ledger in {reader.site.path} has forked: {reader.fork.describe()}")
        self.reader, self.history, self.sites = reader, reader.history, SiteNames(reader.history)
        self.name = reader.history.state.settings.name
        self.consortium, self.model_hashes = consortium, set(reader.models.list_models())
        hashes = reader.history.model_hashes
        self.origin_rounds = {hashes[number]: number for number in reversed(range(len(hashes)))}
        """The first round of each model hash."""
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

    def list_affected_rounds(self) -> list[int]:
        rounds = list(filter(self.has_contribution, self.list_retained_rounds()))
        state, is_standalone = self.history.state, not self.reader.site.config.is_consortium_study
        if state.is_finished and is_standalone and (self.is_newest_model_affected or not self.model_hashes):
            # No ledger records that a standalone study's sites have deleted all of its models.
            return [number for number in rounds if self.history.model_hashes[number] in self.model_hashes]
        return rounds

    def list_unaffected_rounds(self) -> list[int]:
        return [number for number in self.list_retained_rounds() if not self.has_contribution(number)]

    @property
    def is_newest_model_affected(self) -> bool:
        return self.has_contribution(self.history.state.round)

    @property
    def has_ended(self) -> bool:
        return self.history.state.is_finished or is_abandoned(self.reader.site)

    @property
    def lacks_majority(self) -> bool:
        """Whether the finished study can apply a change only with the votes of keys that have left its consortium."""
        state, departures = self.history.state, self.consortium.departures if self.consortium else {}
        return state.is_finished and sum(key not in departures for key in state.members.keys) < state.members.majority

    @property
    def can_continue(self) -> bool:
        """Whether a revert may reach an unaffected model. This reads no database, unlike `can_revert_to`."""
        return not self.has_ended and bool(self.list_unaffected_rounds())

    def can_revert_to(self, round_number: int) -> bool:
        model_hash = self.history.model_hashes[round_number]
        try:
            check_mode_separation(self.history, Revert(round_number, model_hash, b""), model_hash)
        except LedgerError:
            return False
        return not self.has_ended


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
        studies = [_Study(stack.enter_context(SiteReader(site)), _read_consortium(site))]
        while predecessor := studies[-1].reader.genesis.predecessor:
            directory = _find_predecessor(studies[-1], predecessor.study_id, predecessors)
            studies.append(study := _Study(stack.enter_context(SiteReader(directory)), _read_consortium(directory)))
            if study.reader.describe_round(predecessor.round)["entry_hash"] != predecessor.entry_hash.hex():
                raise SwarmLedgerError(
                    f"round {predecessor.round} in {directory.path} is not the one that was continued"
                )
        _check_consortium_ledgers(studies)
        other_studies, unchecked_studies = _read_other_studies(studies, predecessors)
        all_studies = [*studies, *other_studies]
        for text in site_texts:
            _select_site(all_studies, text)
        _link_sites(all_studies)
        _propagate_contributions(all_studies)
        candidates = [(study, number) for study in studies for number in reversed(study.list_unaffected_rounds())]
        choice = min(candidates, key=lambda item: bool(_find_reverting_round(*item)), default=None)
        # The steps of a study that can continue are known only after its revert.
        continuing_studies = [study for study in all_studies[1:] if study.can_continue]
        continuing_studies += studies[:1] if choice and _choose_next_step(studies[0], *choice) == "revert" else ()
        options = [argument for text in site_texts for argument in ("--without", text)]
        options += (argument for item in predecessors for argument in ("--predecessor", str(item.path)))
        steps = [
            step for study in all_studies for step in _list_deletion_steps(study, options, study in continuing_studies)
        ]
        if choice is None:
            raise SwarmLedgerError(
                f"no retained model of {format_list([study.name for study in studies])} is without "
                f"{format_list(site_texts)}; found a new study from the first initial model, with "
                "retention.keep_before_first_contribution = true." + "".join(f" {step.format_step()}" for step in steps)
            )
        return _describe_model(all_studies, *choice) | {
            "deletion_steps": [step._asdict() for step in steps],
            "unchecked_studies": unchecked_studies,
        }


def _find_reverting_round(study: _Study, round_number: int) -> int | None:
    return study.history.scoreboard.find_reverting_round(round_number)


def _read_other_studies(studies: Sequence[_Study], predecessors: Sequence[Site]) -> tuple[list[_Study], dict[str, str]]:
    """Return the site's other studies, and by name the reason for each study whose affected rounds may be unknown.

    Their readers are closed, because a site may have more studies than file descriptors.
    """
    site, consortium = studies[0].reader.site, studies[0].consortium
    if not site.config.is_consortium_study:
        return [], {}
    root, studies_by_id = Site(site.root_path), {study.history.state.study_id: study for study in studies}
    reasons: dict[str, str] = {}
    if consortium is not None:
        with SiteReader(root) as reader:
            names = [study.name for _, _, study in iterate_studies(reader.studies) if not study.is_deleted]
        reasons = dict.fromkeys(names, "this site has no ledger of it; repeat this audit at one of its members")
    for directory in (*map(Site, list_founded_paths(root)), *predecessors):
        try:
            if (study_id := hash_value(directory.read_genesis())) not in studies_by_id:
                with SiteReader(directory) as reader:
                    study = _Study(reader, consortium)
                    if consortium is None:
                        _check_consortium_ledgers([study, *studies])
                    studies_by_id[study_id] = study
        except (SwarmLedgerError, OSError) as error:
            reasons[directory.path.name] = str(error)
    for study in studies_by_id.values():
        reasons.pop(study.name, None)
        predecessor = study.reader.genesis.predecessor
        if (study.reader.site.path / DELETED_NAME).exists():
            continue
        while predecessor and predecessor.study_id in studies_by_id:
            predecessor = studies_by_id[predecessor.study_id].reader.genesis.predecessor
        if predecessor:
            reasons[study.name] = f"it descends from the study {predecessor.study_id.hex()}; pass that as --predecessor"
        elif all(member.name != study.reader.site.config.name for member in study.history.state.members):
            reasons[study.name] = "this site is not its member; repeat this audit at one of its members"
    return list(studies_by_id.values())[len(studies) :], reasons


def _propagate_contributions(studies: Sequence[_Study]) -> None:
    """Mark each study whose initial model is an affected one, whether it continues a round or got an exported file."""
    has_changed = True
    while has_changed:
        has_changed = False
        for study in studies:
            if not study.inherits_contribution and any(_has_affected_source(study, other) for other in studies):
                study.inherits_contribution = has_changed = True


def _has_affected_source(study: _Study, other: _Study) -> bool:
    genesis = study.reader.genesis
    if genesis.predecessor and genesis.predecessor.study_id == other.history.state.study_id:
        return other.has_contribution(genesis.predecessor.round)
    return genesis.model_hash in other.origin_rounds and other.has_contribution(other.origin_rounds[genesis.model_hash])


def _list_deletion_steps(study: _Study, audit_options: Sequence[str], needs_repetition: bool) -> list[DeletionStep]:
    site, history, affected_rounds = study.reader.site, study.history, study.list_affected_rounds()
    if not affected_rounds:
        return []
    if not (study.is_newest_model_affected or is_abandoned(site) or study.lacks_majority):
        return list_dropping_steps(site, history, affected_rounds)
    if needs_repetition:
        return [create_audit_step(site, history, audit_options)]
    return list_ending_steps(site, history, study.list_unaffected_rounds())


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
    if model_hash not in study.model_hashes:
        notes.append("This site has not downloaded that model yet; export it at another site.")
    if reverting_round := _find_reverting_round(study, round_number):
        notes.append(f"Round {reverting_round} reverted this model, and no other retained model qualifies; check it.")
    next_step = _choose_next_step(studies[0], study, round_number)
    if next_step == "successor" and history.state.settings.privacy and not history.state.is_finished:
        notes.append(
            f"{study.name} is abandoned and has a privacy budget, so it has no successor."
            if study.has_ended
            else f"{study.name} has a privacy budget, so run `study finish` first, and repeat this audit."
        )
    return {
        "without": sorted({name for item in studies for name in item.withdrawn_names}),
        "study": study.name,
        "study_id": history.state.study_id.hex(),
        "directory": str(study.reader.site.path),
        "committed_round": history.state.round,
        "round": round_number,
        "model_hash": model_hash.hex(),
        "reverted_by": reverting_round,
        "next_step": next_step,
        "successor_members": _list_successor_members(studies[0]),
        "affected_rounds": {item.name: rounds for item in studies if (rounds := item.list_affected_rounds())},
        "notes": notes,
    }


def _list_successor_members(study: _Study) -> list[str] | None:
    """Without `--members`, a consortium's successor would also invite the withdrawn sites. Other studies give None."""
    if study.reader.genesis.origin is None:
        return None
    members, keys = study.history.state.members, set(study.history.state.members.keys) - study.withdrawn_keys
    if (consortium := study.consortium) is not None:
        members, keys = consortium.state.members, keys.union(*(find_site_keys(consortium, key) for key in keys))
    return sorted(member.name for member in members if member.key in keys)


def _choose_next_step(newest_study: _Study, study: _Study, round_number: int) -> str:
    if not newest_study.is_newest_model_affected:
        return "none"
    return "revert" if study is newest_study and study.can_revert_to(round_number) else "successor"


def _list_notes(study: _Study) -> list[str]:
    history, keys, notes = study.history, study.withdrawn_keys, []
    if names := [member.name for member in history.state.members if member.key in keys]:
        if not study.has_ended:
            notes.append(f"Remove these members of {study.name} first, and repeat this audit: {format_list(names)}.")
    if study.lacks_majority and not (history.state.is_closed or study.is_newest_model_affected):
        if study.list_affected_rounds():
            notes.append(
                f"{study.name} needs the votes of keys that have left the consortium. If their peers still run, repeat "
                "this audit once it has removed them; its steps then keep the unaffected models."
            )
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
