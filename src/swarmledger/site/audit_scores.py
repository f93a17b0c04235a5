"""The scores in an audit bundle: every signed record that scores its model."""

from collections.abc import Container, Mapping, Sequence
from typing import Any, NamedTuple

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.checkpoint import Departure, record_departures
from swarmledger.ledger.commands.records import CommandState
from swarmledger.ledger.entry import Evaluation, UpdateHeader
from swarmledger.ledger.evaluators import list_admissions
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.history import History
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.signing import Key, verify_record
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.views import create_evaluator_field, describe_site_scores
from swarmledger.site.reader import SiteReader


class ModelScores(NamedTuple):
    """The signed records that score one model: evaluations, and the updates that were trained from it."""

    evaluations: Sequence[Evaluation] = ()
    next_updates: Sequence[UpdateHeader] = ()

    def collect_signers(self) -> set[Key]:
        """Omits the evaluators."""
        keys = {item.signer for item in self.evaluations if not item.is_evaluator}
        return keys | {item.signer for item in self.next_updates}


def collect_evaluators(state: CommandState) -> set[tuple[Key, str]]:
    """Return the key and the name of every admission."""
    return {(item.evaluator.key, item.evaluator.name) for item in list_admissions(state.evaluator_changes)}


def collect_scores(reader: SiteReader, model_round: int) -> ModelScores:
    model_hash = reader.history.model_hashes[model_round]
    # The admission of a site may follow the damage or the fork at which the reader's entries end.
    evaluators = collect_evaluators(reader.command_state)
    pending = (
        item
        for item in reader.pending_evaluations
        if (
            (item.signer, item.evaluator_name) in evaluators
            if item.is_evaluator
            else reader.history.find_name(item.signer)
        )
    )
    evaluations = [item for item in pending if not reader.history.is_recorded(item)]
    updates: list[UpdateHeader] = []
    for committed in reader.iterate_entries(_find_first_round(reader.history, model_round) + 1):
        evaluations += (item for item in committed.entry.list_evaluations() if item.model_hash == model_hash)
        updates += (item for item in committed.entry.updates if item.base_model_hash == model_hash)
    return ModelScores(
        [item for item in evaluations if item.model_hash == model_hash],
        [item for item in updates if item.base_model_metrics],
    )


def find_last_admission(history: History, model_round: int, scores: ModelScores) -> int:
    """Return the round, from `model_round` on, up to which the entries name the key of every site in `scores`."""
    unnamed_keys = scores.collect_signers()
    first_round = _find_first_round(history, model_round)
    for round_number in [first_round, *(number for number in history.membership_rounds if number > first_round)]:
        unnamed_keys.difference_update(history.get_members(round_number + 1).keys)
        if not unnamed_keys:
            return max(round_number, model_round)
    raise SwarmLedgerError(f"the model of round {model_round} has a score of a site that no entry admits")


def find_last_link_change(reader: SiteReader, scores: ModelScores) -> int:
    """Return the last round that changes which of the keys in `scores` belong to one site, or 0."""
    history, keys = reader.history, sorted(scores.collect_signers())
    departures, scoreboard = dict[Key, Departure](), Scoreboard()
    last_round, representative_keys = 0, keys
    for round_number in history.membership_rounds:
        entry, members = next(reader.iterate_entries(round_number)).entry, history.get_members(round_number + 1)
        record_departures(departures, entry, history.get_members(round_number), members)
        scoreboard.link_keys(departures, members, entry)
        keys_by_site = {scoreboard.get_site_key(key): key for key in keys}
        if (linked_keys := [keys_by_site[scoreboard.get_site_key(key)] for key in keys]) != representative_keys:
            last_round, representative_keys = round_number, linked_keys
    return last_round


def summarize_scores(
    state: StudyState,
    names: Mapping[Key, str],
    evaluators: Container[tuple[Key, str]],
    scoreboard: Scoreboard,
    scores: ModelScores,
    format_version: int,
) -> dict[str, Any]:
    """Verify the scores of the model of `state`, and return the summary's fields about them.

    `names` and `evaluators` have the keys that may have scored it. `scoreboard` links each site's keys, and receives
    the scores.
    """
    records: list[tuple[Evaluation | UpdateHeader, bytes]] = [(item, item.model_hash) for item in scores.evaluations]
    records += ((item, item.base_model_hash) for item in scores.next_updates)
    for record, model_hash in records:
        name = names.get(record.signer)
        if isinstance(record, Evaluation) and record.is_evaluator:
            name = record.evaluator_name if (record.signer, record.evaluator_name) in evaluators else None
        if model_hash != state.model_hash or name is None or record.round < 0:
            raise SwarmLedgerError(f"a score is not one of a member for the model of round {state.round}")
        if not verify_record(state.study_id, record):
            raise SwarmLedgerError(f"the score of {name!r} has an invalid signature")
    scoreboard.add_reports(0, [record for record, _ in records])
    descriptions = []
    for key, site_scores in scoreboard.get_site_scores(0, format_version).items():
        descriptions.append(describe_site_scores(names[key], site_scores))
        if not get_format_rules(format_version).combines_evaluations:
            # That format stated one count for all metrics: the newest evaluation's, or else the training set's.
            descriptions[-1].pop("sample_counts", None)
            descriptions[-1]["sample_count"] = scoreboard.list_site_reports(key, 0)[-1].signed_weight
    descriptions.sort(key=lambda description: str(description["member"]))
    return {"evaluations": descriptions, **create_evaluator_field(scoreboard, 0)}


def _find_first_round(history: History, model_round: int) -> int:
    """A reverted round may have had the same model."""
    model_hash = history.model_hashes[model_round]
    return next(number for number, value in enumerate(history.model_hashes) if value == model_hash)
