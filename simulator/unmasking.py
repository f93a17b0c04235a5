"""The invariant of secure aggregation: all shares that a group releases in a round unmask one list.

The checker identifies each released share by its bytes, so it does not rely on what the holder believes it releases.
"""

import collections
from typing import Any, NamedTuple

from simulator.loop import Violation
from simulator.site import Site
from swarmledger.ledger.entry import Decision, MaskedList
from swarmledger.peer.peer import Peer
from swarmledger.round.secure.aggregation import MaskedAggregation
from swarmledger.round.secure.seeds import Release, compute_masked_id


class Seed(NamedTuple):
    """The pair seed of `site` with `partner` in the masked update `object_id`, or its self seed if they are equal."""

    object_id: bytes
    site: bytes
    partner: bytes


class UnmaskingChecker:
    def __init__(self, counters: collections.Counter[str]) -> None:
        self._counters = counters
        self._sessions: dict[Site, object] = {}
        self._seeds: dict[tuple[bytes, bytes], Seed] = {}
        """By the site and the bytes of a share."""
        self._lists: dict[int, dict[bytes, bytes | None]] = collections.defaultdict(dict)
        """For each round, the masked update of each member that is known to be listed, and None if it is not."""
        self._decided_rounds: set[int] = set()

    def watch_session(self, site: Site, peer: Peer) -> None:
        session = peer.data.session
        if session is self._sessions.get(site) or not isinstance(session._aggregation, MaskedAggregation):
            return
        self._sessions[site] = session
        exchange: Any = session._aggregation._seeds
        group, share_seeds, create_release = exchange._keyring.group, exchange.share_seeds, exchange._create_release

        def share_and_record(object_id: bytes, *arguments: Any) -> None:
            share_seeds(object_id, *arguments)
            for vector in exchange._own_shares[object_id]:
                for partner, share in zip(group, vector, strict=True):
                    self._seeds[site.key, share] = Seed(object_id, site.key, partner)

        def release_and_check(masked_list: MaskedList) -> Release:
            release: Release = create_release(masked_list)
            self._counters["releases of shares"] += bool(release)
            for key, shares in release.items():
                seeds = [self._seeds[key, share] for share in shares]
                self._check_release(session.round_number, len(group), seeds)
            return release

        exchange.share_seeds, exchange._create_release = share_and_record, release_and_check

    def record_decision(self, decision: Decision) -> None:
        if (masked := decision.masked_list) is not None:
            listed = {update.signer: compute_masked_id(update.update_id, masked.scale) for update in masked.updates}
            for key in [*listed, *self._lists[decision.round]]:
                self._record_member(decision.round, key, listed.get(key))
            self._decided_rounds.add(decision.round)

    def _check_release(self, round_number: int, group_size: int, seeds: list[Seed]) -> None:
        """A self seed states that its update is listed, and a pair seed that the partner has no listed update."""
        if group_size - sum(seed.partner != seed.site for seed in seeds) < 3:
            raise Violation("unmasking", f"round {round_number} unmasks a sum of fewer than 3 updates")
        for seed in seeds:
            self._record_member(round_number, seed.partner, seed.object_id if seed.partner == seed.site else None)

    def _record_member(self, round_number: int, key: bytes, object_id: bytes | None) -> None:
        default = None if round_number in self._decided_rounds else object_id
        if self._lists[round_number].setdefault(key, default) != object_id:
            raise Violation("unmasking", f"round {round_number} unmasks two lists")
