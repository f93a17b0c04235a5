"""Audit bundles: the signed evidence of who contributed to a model.

A bundle holds the genesis, the entries and certificates up to the model's round, the sites' signed scores of the
model, and a readable summary.
Verification recomputes the summary from the entries, so no part of a bundle can be edited unnoticed.
"""

from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.encoding import DECODE_ERRORS, LEDGER_FORMAT_VERSION, encode_value
from swarmledger.ledger.entry import Evaluation, UpdateHeader
from swarmledger.ledger.format_1 import ENTRY_VIEW_FIELDS
from swarmledger.ledger.genesis import Genesis, format_genesis, parse_genesis
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.history import History
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.signing import Key, format_fingerprint, verify_record
from swarmledger.ledger.tensor_catalog import describe_frozen_tensors
from swarmledger.ledger.views import describe_entry, describe_evaluations, describe_genesis
from swarmledger.site.bundle_file import Bundle, iterate_bundle_entries, parse_bundle
from swarmledger.site.entry_verification import decode_entry, verify_entries
from swarmledger.site.model_file import ProgressCallback, ignore_progress
from swarmledger.site.reader import SiteReader

RecordT = TypeVar("RecordT")


class Outline(NamedTuple):
    """What a first pass over the entries finds. The pass that verifies them needs it, and confirms it."""

    entry_count: int
    reverts: dict[int, int]
    """The target of each round that reverts, in ascending order."""

    def list_undone_ranges(self) -> list[range]:
        """Return the rounds that the last model does not descend from."""
        ranges, last_round = [], self.entry_count
        for round_number, target_round in reversed(self.reverts.items()):
            if round_number <= last_round:
                ranges.append(range(target_round + 1, round_number))
                last_round = target_round
        return ranges


class ModelScores(NamedTuple):
    """The signed records that score one model: evaluations, and the updates that were trained from it."""

    evaluations: Sequence[Evaluation] = ()
    next_updates: Sequence[UpdateHeader] = ()


def collect_scores(reader: SiteReader, model_round: int) -> ModelScores:
    """Omit the sites that joined after `model_round`, because the bundle's entries do not name their keys."""
    model_hash, members = reader.history.model_hashes[model_round], reader.history.get_members(model_round + 1)
    evaluations = [item for item in reader.pending_evaluations if not reader.history.is_recorded(item)]
    updates: list[UpdateHeader] = []
    for committed in reader.iterate_entries(model_round + 1):
        evaluations += (item for item in committed.entry.evaluations if item.model_hash == model_hash)
        if committed.entry.updates and committed.entry.updates[0].base_model_hash == model_hash:
            updates += committed.entry.updates
    return ModelScores(
        [item for item in evaluations if item.model_hash == model_hash and item.signer in members],
        [item for item in updates if item.base_model_metrics and item.signer in members],
    )


def find_model_round(reader: SiteReader, model_hash: bytes) -> int:
    """Return the first round that produced `model_hash`."""
    reader.check_history(0)
    if model_hash not in reader.history.model_hashes:
        reader.check_database()
        raise SwarmLedgerError(f"no round from 0 to {reader.committed_round} has the model {model_hash.hex()}")
    return reader.history.model_hashes.index(model_hash)


def create_bundle(reader: SiteReader, model_round: int, on_progress: ProgressCallback = ignore_progress) -> Bundle:
    scores, reverts = collect_scores(reader, model_round), {}
    for round_number in reader.history.change_rounds:
        if round_number <= model_round:
            if revert := find_revert(next(reader.iterate_entries(round_number)).entry.proposals):
                reverts[round_number] = revert.round
    contents = reader.iterate_encoded_entries(model_round)
    summary = _summarize_entries(reader.genesis, contents, Outline(model_round, reverts), scores, on_progress)
    encoded_scores = ([encode_value(record) for record in records] for records in scores)
    return Bundle(LEDGER_FORMAT_VERSION, summary, format_genesis(reader.genesis), *encoded_scores)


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
    summary = _summarize_entries(genesis, iterate_bundle_entries(path, {}), outline, scores, on_progress)
    if bundle.format_version == 1:
        del summary["evaluations"]
        summary["entry"] = {field: summary["entry"][field] for field in ENTRY_VIEW_FIELDS}
    for field in [*summary, *bundle.summary]:
        if field not in summary.keys() & bundle.summary.keys() or summary[field] != bundle.summary[field]:
            raise SwarmLedgerError(f"the summary's field {field!r} differs from the signed entries")
    return genesis


def _decode_records(contents: Sequence[bytes], record_type: type[RecordT], subject: str) -> list[RecordT]:
    try:
        return [msgspec.msgpack.decode(content, type=record_type) for content in contents]
    except DECODE_ERRORS as error:
        raise SwarmLedgerError(f"{subject} is malformed: {error}") from None


def _summarize_scores(history: History, scores: ModelScores) -> list[dict[str, Any]]:
    state, scoreboard = history.state, Scoreboard()
    records: list[tuple[Evaluation | UpdateHeader, bytes]] = [(item, item.model_hash) for item in scores.evaluations]
    records += ((item, item.base_model_hash) for item in scores.next_updates)
    for record, model_hash in records:
        if model_hash != state.model_hash or record.signer not in state.members:
            raise SwarmLedgerError(f"a score is not one of a member for the model of round {state.round}")
        if not verify_record(state.study_id, record):
            raise SwarmLedgerError(f"the score of {history.find_name(record.signer)!r} has an invalid signature")
    scoreboard.add_reports(0, scores.next_updates, scores.evaluations)
    return describe_evaluations(history, scoreboard, 0)


def _summarize_entries(
    genesis: Genesis, contents: Iterable[bytes], outline: Outline, scores: ModelScores, on_progress: ProgressCallback
) -> dict[str, Any]:
    """Verify the entries. There is one contributor per key, because a replacement may keep its predecessor's name."""
    history, undone_ranges, reverts = History(genesis), outline.list_undone_ranges(), {}
    contributors: dict[Key, dict[str, Any]] = {}
    committed = None
    for state, committed in verify_entries(history.state, contents):
        entry = committed.entry
        if revert := find_revert(entry.proposals):
            reverts[entry.round] = revert.round
        for update in () if any(entry.round in rounds for rounds in undone_ranges) else entry.updates:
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
                contributor["last_round"], contributor["last_sample_count"] = entry.round, update.sample_count
        on_progress(1)
    if committed is not None:
        history.start_at_state(state, {})
        history.append_entry(committed.entry)
    if (history.state.round, reverts) != outline:
        raise SwarmLedgerError("the entries changed while they were read")
    frozen_tensors = describe_frozen_tensors(genesis.tensor_catalog)
    return {
        "study_id": history.state.study_id.hex(),
        "study": history.state.settings.name,
        "round": history.state.round,
        "model_hash": history.state.model_hash.hex(),
        "predecessor": format_genesis(genesis)["predecessor"],
        **({"frozen_tensors": frozen_tensors} if frozen_tensors else {}),
        "contributors": sorted(contributors.values(), key=lambda item: (item["member"], item["first_round"])),
        "evaluations": _summarize_scores(history, scores),
        "entry": describe_entry(history, committed) if committed else describe_genesis(history),
    }
