"""Chooses the peers to stay connected to, and tells the failure detector and the transport about each other's state."""

import itertools
import math
from collections.abc import Callable

from swarmledger import tuning
from swarmledger.ledger.history import History
from swarmledger.ledger.settings import DEFAULT_MAX_GROUP_SIZE
from swarmledger.ledger.signing import Key
from swarmledger.peer.config import PeerConfig
from swarmledger.protocol.pings import LinkActivity
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.replica.replica import Replica
from swarmledger.transfer.health import LinkHealth
from swarmledger.transport.dialer import Dialer
from swarmledger.transport.links import Links
from swarmledger.transport.rpc import Rpc


class LinkMaintenance:
    def __init__(
        self,
        key: Key,
        history: History,
        pending: PendingProposals,
        replica: Replica,
        links: Links,
        dialer: Dialer,
        rpc: Rpc,
        health: LinkHealth,
        config: PeerConfig,
        get_time: Callable[[], float],
        list_consortium_seeds: Callable[[], list[str]],
    ) -> None:
        self._key, self._history, self._pending, self._replica = key, history, pending, replica
        self._links, self._dialer, self._rpc, self._health = links, dialer, rpc, health
        self._config, self._get_time, self._list_consortium_seeds = config, get_time, list_consortium_seeds
        self.maintained_at = -math.inf
        self._stepped_at = math.inf

    def get_neighbors(self) -> tuple[Key, ...]:
        """Return the peers to stay connected to: this peer's group and its column.

        Nobody dials a non-member or an outbound-only site, so these also dial a few shared relays. So does a member
        that would otherwise depend on one neighbor.
        """
        key, members = self._key, self._history.state.members
        keys = members.get_group(members.get_group_index(key)) + (members.get_column(key) if key in members else ())
        if self._config.address is None or key not in members or len(set(keys)) < 3:
            keys += self._list_shared_relays()
        return keys

    def _list_shared_relays(self) -> tuple[Key, ...]:
        """Return the first members with an address. One that cannot be dialed or may not relay does not count.

        A stalled disk suffices, because other sites may suspect that member, and all must choose the same relays.
        """
        keys, usable_count, get_address = list[Key](), 0, self._pending.get_address
        detector = self._replica.detector
        for key in itertools.islice(filter(get_address, self._history.state.members.keys), DEFAULT_MAX_GROUP_SIZE):
            dial = self._dialer.states.get(get_address(key) or "")
            keys.append(key)
            is_stalled = key in detector.observations and detector.observations[key].status.is_disk_stalled
            if not is_stalled and key not in detector.suspected_keys and not self._is_relaying_refused(key):
                usable_count += key in self._links.by_key or dial is None or dial.error is None
            if usable_count == tuning.SHARED_RELAY_COUNT:
                break
        return tuple(keys)

    def _list_readmitted_addresses(self) -> tuple[str, ...]:
        """A former member's ledger may have only members that have left, so its group dials it after its approval."""
        members, departures = self._history.state.members, self._history.departures
        return tuple(
            learner.address
            for key, learner in self._pending.learners.items()
            if learner.address and key in departures and key not in self._links.by_key and self._key in members
            if members.get_group_index(key) == members.get_group_index(self._key)
        )

    def _is_relaying_refused(self, key: Key) -> bool:
        """Return whether the link to `key` is older than a failure timeout, and `key` sends this site no heartbeats.

        That member may be unable to store this site's admission.
        """
        link = self._links.by_key.get(key)
        if link is None or key in self._replica.detector.observations:
            return False
        return self._get_time() - link.opened_at > self._replica.detector.timeout_seconds

    def discard_links_after_pause(self) -> None:
        """The heartbeats that the sockets buffered during a long pause do not show who is reachable now.

        The gap is measured between steps, because a pause inside a step makes no tick late.
        """
        previous_step_at, self._stepped_at = self._stepped_at, self._get_time()
        if self._stepped_at - previous_step_at > tuning.STALL_TIMEOUTS * self._replica.detector.timeout_seconds:
            self._links.close()
            self._replica.detector.expire_peers()

    def maintain_links(self) -> None:
        links, detector, quorum = self._links, self._replica.detector, self._replica.quorum
        self.maintained_at = self._get_time()
        links.check_links(self._replica.idleness.get_link_timeout_seconds(self._get_time()))
        links.announce_neighbors()
        self._rpc.check_calls(detector.timeout_seconds)
        activities = {
            key: LinkActivity(
                link.connection.last_received_at,
                link.connection.is_receiving_frame,
                link.neighbors,
                link.round_trips,
                link.connection.is_loopback,
            )
            for key, link in links.by_key.items()
        }
        self._replica.handle_tick(activities, self._get_time())
        for key in detector.pings.due_keys:
            links.send_ping(links.by_key[key])
        # Several slow links have their cause at this peer, and other relays would not help.
        slow_keys = self._health.list_slow_keys()
        delayed_keys = detector.delayed_keys.union(slow_keys if len(slow_keys) == 1 else ())
        links.set_late_keys(detector.suspected_keys, detector.unreachable_keys, delayed_keys)
        needs_seeds = not (quorum.has_quorum and quorum.is_recovered)
        seeds = (
            (*self._list_consortium_seeds(), *self._config.seeds) if needs_seeds else self._list_readmitted_addresses()
        )
        self._dialer.maintain_links(self.get_neighbors(), seeds, detector.timeout_seconds / 2)
