"""Checks that a history from a snapshot or a checkpoint equals a replay of the checker's own ledger."""

from collections.abc import Mapping

from simulator.checker import Checker
from simulator.loop import Violation, get_current_process
from simulator.site import Site
from swarmledger.ledger.checkpoint import Departure
from swarmledger.ledger.history import History
from swarmledger.ledger.state import StudyState
from swarmledger.peer.peer import Peer


def watch_history(checker: Checker, site: Site, peer: Peer) -> None:
    history, process = peer.history, get_current_process()
    start_at_state, adopt_history = history.start_at_state, history.adopt_history

    def count_and_start(state: StudyState, departures: Mapping[bytes, Departure]) -> None:
        checker.counters["checkpoints"] += 1
        checker.counters["checkpoints after a stored entry"] += history.state.round > 0
        checker.counters["checkpoints after a membership change"] += state.membership_hash != state.study_id
        start_at_state(state, departures)

    def adopt_and_check(complete: History) -> None:
        adopt_history(complete)
        if process.is_alive:
            _compare_with_replay(checker, site, history)
            stored_entries = [committed.entry for committed in peer.database.read_entries(1, history.state.round)]
            if stored_entries != list(checker.entries.values())[: history.state.round]:
                raise Violation("history", f"{site.name} has completed its history without storing every entry")

    vars(history).update(start_at_state=count_and_start, adopt_history=adopt_and_check)
    checker.counters["starts from a snapshot"] += history.rows.saved_round > 0
    checker.counters["starts with an incomplete history"] += not history.is_complete
    _compare_with_replay(checker, site, history)


def _compare_with_replay(checker: Checker, site: Site, history: History) -> None:
    expected = History(history.genesis)
    for round_number in range(1, history.state.round + 1):
        expected.append_entry(checker.entries[round_number])
    for decision in history.state.decisions:
        expected.append_decision(decision)
    if not all(map(history.may_retain, expected.retained.model_hashes.values())):
        raise Violation("history", f"{site.name} may prune a retained model after round {history.state.round}")
    actual_fields, expected_fields = _describe_history(history), _describe_history(expected)
    if names := [name for name, value in actual_fields.items() if value != expected_fields[name]]:
        raise Violation("history", f"{site.name} differs from a replay to round {history.state.round} in {names}")


def _describe_history(history: History) -> dict[str, object]:
    fields: dict[str, object] = {"state": history.state.checkpoint_hash, "departures": list(history.departures.items())}
    if history.is_complete:
        fields["retained"], fields["proposals"] = history.retained.model_hashes, history.applied_proposal_rounds
        fields["scores"] = history.scoreboard.compute_scores(history)
        fields["members"] = [history.get_members(number + 1).keys for number in range(history.state.round)]
    return fields
