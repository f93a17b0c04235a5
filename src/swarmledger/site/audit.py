"""Audit bundles: the signed evidence of who contributed to a model.

A bundle holds the genesis, the entries and certificates up to the model's round, the sites' signed scores of the
model, and a readable summary. It has later entries only up to the admission of a site that scored the model, the last
change of the links between such keys, the last revert that decides whether the study continued from the model, or the
last change of a total, a published model or the evaluators, which may be in a decision after the last entry.
Verification recomputes the summary from the entries, so no part of a bundle can be edited unnoticed, except for
`unknown_after_round`, which is the statement of the site that wrote it.
"""

from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.checkpoint import Departure, record_departures
from swarmledger.ledger.commands.model_records import ScoreModel
from swarmledger.ledger.commands.published_models import describe_published_model
from swarmledger.ledger.commands.records import Command
from swarmledger.ledger.encoding import DECODE_ERRORS, encode_value
from swarmledger.ledger.entry import CommittedDecision, Evaluation, UpdateHeader, find_masked_list
from swarmledger.ledger.formats.format_1 import ENTRY_VIEW_FIELDS
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.genesis import Genesis, format_genesis, parse_genesis
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.history import History
from swarmledger.ledger.members import Member
from swarmledger.ledger.reports import get_data_size
from swarmledger.ledger.reverts import list_reverted_ranges
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.ledger.state import StudyState, apply_entry
from swarmledger.ledger.tensor_catalog import describe_frozen_tensors
from swarmledger.ledger.views import describe_code, describe_entry, describe_genesis
from swarmledger.site.audit_scores import (
    ModelScores,
    collect_evaluators,
    collect_scores,
    find_last_admission,
    find_last_link_change,
    summarize_scores,
)
from swarmledger.site.bundle_file import Bundle, iterate_bundle_entries, parse_bundle
from swarmledger.site.entry_verification import decode_entry, verify_entries
from swarmledger.site.model_file import ProgressCallback, ignore_progress
from swarmledger.site.published_scores import separate_scores
from swarmledger.site.reader import SiteReader
from swarmledger.site.results import (
    find_last_result,
    list_result_decisions,
    summarize_results,
    verify_decisions,
)
from swarmledger.site.site_names import SiteNameIndex

RecordT = TypeVar("RecordT")


class Outline(NamedTuple):
    """What a first pass over the entries finds. The pass that verifies them needs it, and confirms it."""

    entry_count: int
    reverts: dict[int, int]
    """The target of each round that reverts, in ascending order."""


class _AuditedModel(NamedTuple):
    state: StudyState
    """The state after the model's round."""
    names: dict[Key, str]
    """The members after the first round with that model, and after each later one of the bundle."""
    evaluators: set[tuple[Key, str]]
    scoreboard: Scoreboard
    """It has no score, and links the keys as after the bundle's last round."""


def find_model_round(reader: SiteReader, model_hash: bytes) -> int:
    """Return the first round that produced `model_hash` and is not reverted, or else the first one.

    It limits `reader` to the entries before any damage or fork.
    """
    reader.scan_entries(0)
    reader.discard_forked_entries()
    rounds = [number for number, value in enumerate(reader.history.model_hashes) if value == model_hash]
    if not rounds:
        reader.check_database()
        cause = f"; later ones cannot be certified, because of a fork: {reader.fork.describe()}" if reader.fork else ""
        raise SwarmLedgerError(f"no round from 0 to {reader.committed_round} has the model {model_hash.hex()}{cause}")
    return next((number for number in rounds if not reader.history.scoreboard.find_reverting_round(number)), rounds[0])


def create_bundle(reader: SiteReader, model_round: int, on_progress: ProgressCallback = ignore_progress) -> Bundle:
    """The bundle's entries end with `summary["last_round"]`."""
    scores, reverts = collect_scores(reader, model_round), reader.history.scoreboard.index.reverts
    last_round = max(find_last_admission(reader.history, model_round, scores), find_last_link_change(reader, scores))
    if any(target_round < model_round < round_number for round_number, target_round in reverts.items()):
        last_round = max(last_round, *reverts)
    result_round = find_last_result(reader)
    last_round = max(last_round, min(result_round, reader.committed_round))
    decisions = list_result_decisions(reader) if result_round > reader.committed_round else []
    outline = Outline(last_round, {number: target for number, target in reverts.items() if number <= last_round})
    contents = reader.iterate_encoded_entries(last_round)
    # Every release that runs the study supports this format.
    format_version = reader.history.state.configuration.next_format_version
    summary, model = _summarize_entries(
        reader.genesis, contents, decisions, outline, model_round, format_version, on_progress
    )
    summary |= summarize_scores(*model, scores, format_version)
    if reader.database_error is not None or reader.fork is not None:
        _mark_incomplete(summary, reader.committed_round)
    encoded_records = ([encode_value(record) for record in records] for records in (*scores, decisions))
    return Bundle(format_version, summary, format_genesis(reader.genesis), *encoded_records)


def read_bundle(path: Path) -> tuple[Bundle, Outline]:
    fields, entry_count, reverts = dict[str, Any](), 0, {}
    for entry_count, content in enumerate(iterate_bundle_entries(path, fields), 1):
        if revert := find_revert(decode_entry(content).entry.proposals):
            reverts[entry_count] = revert.round
    return parse_bundle(fields), Outline(entry_count, reverts)


def verify_bundle(
    path: Path, bundle: Bundle, outline: Outline, on_progress: ProgressCallback = ignore_progress
) -> Genesis:
    """Return the bundle's genesis. Only its study ID tells whether this is the expected study."""
    genesis = parse_genesis(bundle.genesis)
    scores = ModelScores(
        _decode_records(bundle.evaluations, Evaluation, "an evaluation"),
        _decode_records(bundle.next_updates, UpdateHeader, "an update"),
    )
    rules = get_format_rules(bundle.format_version)
    model_round = bundle.summary.get("round") if rules.audits_any_round else outline.entry_count
    if type(model_round) is not int or not 0 <= model_round <= outline.entry_count:
        raise SwarmLedgerError("the summary's field 'round' differs from the signed entries")
    contents = iterate_bundle_entries(path, {})
    decisions = _decode_records(bundle.decisions, CommittedDecision, "a decision")
    stated_models = bundle.summary.get("published_models")
    summary, model = _summarize_entries(
        genesis, contents, decisions, outline, model_round, bundle.format_version, on_progress, stated_models
    )
    summary |= summarize_scores(*model, scores, bundle.format_version)
    if type(known_round := bundle.summary.get("unknown_after_round")) is int and rules.audits_incomplete_ledgers:
        _mark_incomplete(summary, max(known_round, outline.entry_count))
    if not rules.audits_any_round:
        del summary["last_round"], summary["reverted_by"]
    if not rules.has_checkpoints:
        del summary["evaluations"]
        summary["entry"] = {field: summary["entry"][field] for field in ENTRY_VIEW_FIELDS}
    for field in [*summary, *bundle.summary]:
        if field not in summary.keys() & bundle.summary.keys() or summary[field] != bundle.summary[field]:
            raise SwarmLedgerError(f"the summary's field {field!r} differs from the signed entries")
    return genesis


def _mark_incomplete(summary: dict[str, Any], known_round: int) -> None:
    """The site's ledger is damaged or forked after `known_round`, where a revert or more scores may follow."""
    summary["unknown_after_round"] = known_round
    if summary["reverted_by"] is None:
        del summary["reverted_by"]


def _decode_records(contents: Sequence[bytes], record_type: type[RecordT], subject: str) -> list[RecordT]:
    try:
        return [msgspec.msgpack.decode(content, type=record_type) for content in contents]
    except DECODE_ERRORS as error:
        raise SwarmLedgerError(f"{subject} is malformed: {error}") from None


def _record_code(versions: list[dict[str, Any]], state: StudyState, update_count: int) -> None:
    """Add the updates of the round after `state`. A version is a run of merges whose updates declared one code."""
    code = describe_code(state.settings).get("code")
    if not versions or versions[-1]["code"] != code:
        versions.append({"code": code, "first_round": state.round + 1, "update_count": 0})
    versions[-1] |= {"last_round": state.round + 1, "update_count": versions[-1]["update_count"] + update_count}


def _summarize_entries(
    genesis: Genesis,
    contents: Iterable[bytes],
    decisions: Iterable[CommittedDecision],
    outline: Outline,
    model_round: int,
    format_version: int,
    on_progress: ProgressCallback,
    stated_models: object = None,
) -> tuple[dict[str, Any], _AuditedModel]:
    """Verify the entries. There is one contributor per key, because a replacement may keep its predecessor's name.

    `stated_models` are the `published_models` of a bundle that is verified. Release 0.5.0 wrote their scores by name.
    """
    history, reverts = History(genesis), {}
    undone_ranges = list_reverted_ranges({key: value for key, value in outline.reverts.items() if key <= model_round})
    undone_ranges.append(range(model_round + 1, outline.entry_count + 1))
    entry_view, later_names, entry_count = describe_genesis(history), dict[Key, str](), 0
    contributors: dict[Key, dict[str, Any]] = {}
    code_versions: list[dict[str, Any]] = []
    first_rounds, departures, scoreboard = {genesis.model_hash: 0}, dict[Key, Departure](), Scoreboard()
    member_sets, score_commands = list[tuple[int, tuple[Member, ...]]](), list[Command]()
    rules, state, entry = get_format_rules(format_version), history.state, None
    for state, committed in verify_entries(history.state, contents):
        entry, entry_count = committed.entry, entry_count + 1
        first_rounds.setdefault(entry.model_hash, entry.round)
        score_commands += (item for item in entry.list_commands() if isinstance(item.operation, ScoreModel))
        if entry.changes_members:
            member_sets.append((entry.round, tuple(state.members)))
            members = apply_entry(state, entry).members
            record_departures(departures, entry, state.members, members)
            scoreboard.link_keys(departures, members, entry)
            if entry.round > model_round:
                later_names |= {member.key: member.name for member in members}
        if entry.round == model_round:
            history.start_at_state(state, {})
            history.append_entry(entry)
            entry_view = describe_entry(history, committed)
        if revert := find_revert(entry.proposals):
            reverts[entry.round] = revert.round
        # A secure round that has withheld every changed tensor lists updates, but keeps the model.
        is_withheld = (
            rules.withholds_tensors and entry.model_hash == state.model_hash and find_masked_list(entry.decisions)
        )
        updates = () if is_withheld or any(entry.round in rounds for rounds in undone_ranges) else entry.updates
        if updates:
            _record_code(code_versions, state, len(updates))
        for update in updates:
            # A worker refuses the update of a non-member, but may not have yet.
            if update.signer not in contributors and update.signer in state.members:
                contributors[update.signer] = {
                    "member": state.members.get_member(update.signer).name,
                    "fingerprint": format_fingerprint(update.signer),
                    "update_count": 0,
                    "first_round": entry.round,
                }
            if contributor := contributors.get(update.signer):
                contributor["update_count"] += 1
                sample_count = get_data_size(update) if rules.has_reported_sample_counts else update.sample_count
                contributor["last_round"], contributor["last_sample_count"] = entry.round, sample_count
        on_progress(1)
    if (entry_count, reverts) != outline:
        raise SwarmLedgerError("the entries changed while they were read")
    last_state = verify_decisions(apply_entry(state, entry) if entry else state, decisions)
    names = {key: item.name for key, item in departures.items() if item.round > first_rounds[history.state.model_hash]}
    names |= later_names | {member.key: member.name for member in history.state.members}
    reverting_rounds = [rounds.stop for rounds in list_reverted_ranges(reverts) if model_round in rounds]
    frozen_tensors = describe_frozen_tensors(genesis.tensor_catalog)
    results = summarize_results(last_state)
    site_names = SiteNameIndex(scoreboard.index.sites, [*member_sets, (entry_count + 1, last_state.members)])
    models = last_state.command_state.published_models
    if models and site_names.has_reused_name and stated_models != results["published_models"]:
        models = separate_scores(site_names, models, [*score_commands, *last_state.list_commands()])
        results["published_models"] = list(map(describe_published_model, models))
    summary = {
        "study_id": history.state.study_id.hex(),
        "study": history.state.settings.name,
        "round": history.state.round,
        "model_hash": history.state.model_hash.hex(),
        "predecessor": format_genesis(genesis)["predecessor"],
        **({"frozen_tensors": frozen_tensors} if frozen_tensors else {}),
        "contributors": sorted(contributors.values(), key=lambda item: (item["member"], item["first_round"])),
        **({"code_versions": code_versions} if any(item["code"] for item in code_versions) else {}),
        **results,
        "last_round": entry_count,
        "reverted_by": next(iter(reverting_rounds), None),
        "entry": entry_view,
    }
    return summary, _AuditedModel(history.state, names, collect_evaluators(last_state.command_state), scoreboard)
