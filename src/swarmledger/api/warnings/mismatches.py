"""The warning about members that have computed or stored a wrong value."""

from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.peer.view import PeerView
from swarmledger.text import format_list

# A transient fault is over before anybody reads the status, so its warning stays for this many rounds.
_WARNING_ROUND_COUNT = 100


def check_mismatches(view: PeerView) -> Iterator[Alert]:
    first_round = view.state.round - _WARNING_ROUND_COUNT + 1
    keys = {key for key, round_number in view.faulty_rounds.items() if round_number >= first_round}
    keys |= {key for key, seen in view.get_online_members().items() if seen.status.has_mismatch}
    if names := sorted(view.list_names(key for key in keys if key in view.state.members)):
        yield Alert(
            "merge_mismatch",
            f"a check of the merge found a wrong value at {format_list(names)}, and kept it out of the model; test "
            "the memory and the CPU of that machine, and reinstall swarmledger there",
            names,
        )
