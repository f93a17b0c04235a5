"""What the API may know about a peer."""

import dataclasses
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from swarmledger.archive.file_replication import FileReplication
from swarmledger.consensus.acceptor import is_trusted_voter
from swarmledger.consensus.proposer import count_reboot_quorum
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import Fork
from swarmledger.ledger.settings import StudyCode
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.merge.layout import ModelLayout
from swarmledger.peer.peer import Peer
from swarmledger.protocol.deadlines import compute_common_lead_seconds, compute_lead_seconds, is_upload_deferred
from swarmledger.protocol.failure_detector import Observation
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.protocol.reports import DataStatus
from swarmledger.replica.overdue import Suspension
from swarmledger.replica.round_clock import RoundTimes
from swarmledger.transport.dialer import DialState
from swarmledger.transport.links import Link


class CatchUpProgress(NamedTuple):
    round: int
    bytes_done: int
    bytes_total: int
    seconds_left: float | None


@dataclasses.dataclass(frozen=True)
class PeerView:
    """The state of a peer at the time `now`. It shares the peer's collections, so it is valid until the next await."""

    key: Key
    name: str
    now: float
    state_name: str
    history: History
    pending: PendingProposals
    fork: Fork | None
    # The quorum and the open round.
    online: Mapping[Key, Observation]
    observations: Mapping[Key, Observation]
    """`online` and the suspected peers."""
    timeout_seconds: float
    is_starting: bool
    is_voting: bool
    has_quorum: bool
    quorum_margin: int
    has_lost_majority: bool
    list_possible_originals: Callable[[], list[Key]]
    thin_quorum_since: float | None
    removal_confirmed_at: float | None
    leader: Key | None
    leader_suspensions: Mapping[Key, Suspension]
    directive: Directive | None
    submitters: Collection[Key]
    deadline: float
    training_seconds: float | None
    recent_rounds: Sequence[RoundTimes]
    # Updates and models.
    status: DataStatus
    link_rate: float | None
    download_seconds: float | None
    last_submitted_round: int | None
    has_missed_merges: bool
    agent_state_seconds: float
    unmet_requirement: str | None
    faulty_rounds: Mapping[Key, int]
    """See `KernelHealth.recorded_rounds`."""
    layout: ModelLayout
    update_bytes: int
    """The expected size of an encoded update."""
    model_round: int | None
    catch_up: CatchUpProgress | None
    free_bytes: int
    partial_bytes: int
    missing_models: Mapping[int, bytes]
    lost_hashes: Collection[bytes]
    list_under_replicated_rounds: Callable[[], list[int]]
    files: FileReplication
    code_approvals: Mapping[StudyCode, str]
    # The network.
    neighbors: Sequence[Key]
    links: Mapping[Key, Link]
    link_mismatches: Mapping[Key, str]
    dials: Mapping[str, DialState]
    find_route: Callable[[Key], Link | None]
    bytes_sent: int
    bytes_received: int

    @property
    def model_bytes(self) -> int:
        return self.layout.file_size

    @property
    def state(self) -> StudyState:
        return self.history.state

    @property
    def role(self) -> str | None:
        return (
            "member" if self.key in self.state.members else "evaluator" if self.key in self.state.evaluators else None
        )

    @property
    def reboot_quorum_size(self) -> int:
        return count_reboot_quorum(self.state)

    def get_name(self, key: Key) -> str:
        members = self.state.members
        return members.get_member(key).name if key in members else key[:4].hex()

    def list_names(self, keys: Iterable[Key]) -> list[str]:
        """This site comes first, so that a shortened list includes it."""
        return [self.get_name(key) for key in sorted(keys, key=lambda key: key != self.key)]

    def get_online_members(self) -> dict[Key, Observation]:
        """Return the online members of the open round, this peer included."""
        return {key: observation for key, observation in self.online.items() if key in self.state.members}

    def is_reachable(self, key: Key) -> bool:
        return key in self.online or self.find_route(key) is not None

    def can_vote(self, key: Key) -> bool | None:
        """Return whether the ledger trusts the member's data directory, or None if the member is not online here.

        The last heartbeat of a member whose link has just closed may describe a disk that is erased by now.
        """
        if key not in self.online or (key != self.key and self.find_route(key) is None):
            return None
        return is_trusted_voter(self.state, key, self.online[key].status.voter)


def create_view(peer: Peer) -> PeerView:
    replica, quorum, fork = peer.replica, peer.replica.quorum, peer.replica.replication.fork
    has_leader = quorum.has_quorum and not peer.history.state.is_finished and fork is None
    return PeerView(
        key=peer.key,
        name=peer.config.name,
        now=peer.now,
        state_name=get_peer_state(peer),
        history=peer.history,
        pending=peer.pending,
        fork=fork,
        online=replica.detector.online,
        observations=replica.detector.observations,
        timeout_seconds=replica.detector.timeout_seconds,
        is_starting=_is_starting(peer),
        is_voting=replica.voter.is_trusted and quorum.is_recovered and fork is None and not peer.is_disk_stalled,
        has_quorum=quorum.has_quorum,
        quorum_margin=quorum.margin,
        has_lost_majority=quorum.has_lost_majority,
        list_possible_originals=replica.table.counter.list_possible_originals,
        thin_quorum_since=quorum.thin_since,
        removal_confirmed_at=replica.removal_confirmed_at,
        leader=replica.election.expected_leader if has_leader else None,
        leader_suspensions=replica.election.overdue.list_suspensions(),
        directive=replica.election.directive,
        submitters=replica.table.submitters,
        deadline=replica.clock.deadline,
        training_seconds=get_training_seconds(peer),
        recent_rounds=replica.clock.recent_rounds,
        status=peer.create_status(),
        link_rate=peer.data.bandwidth.link_rate,
        download_seconds=peer.data.catch_up.download_seconds,
        last_submitted_round=next(reversed(peer.data.submitted_hashes), None),
        has_missed_merges=peer.trainer.has_missed_merges,
        agent_state_seconds=peer.now - peer.trainer.agent_report_changed_at,
        unmet_requirement=peer.find_unmet_requirement(),
        faulty_rounds=peer.data.kernel_health.recorded_rounds,
        layout=peer.layout,
        update_bytes=peer.data.session.update_bytes,
        model_round=peer.store.newest_round if peer.store.newest_round >= 0 else None,
        catch_up=_describe_catch_up(peer),
        free_bytes=peer.maintenance.free_bytes,
        partial_bytes=peer.maintenance.partial_bytes,
        missing_models=peer.store.missing,
        lost_hashes=peer.model_replicas.lost_hashes,
        list_under_replicated_rounds=peer.model_replicas.list_under_replicated_rounds,
        files=peer.data.files,
        code_approvals=peer.code_approvals,
        neighbors=peer.get_neighbors(),
        links=peer.links.by_key,
        link_mismatches=peer.links.mismatches,
        dials=peer.dialer.states,
        find_route=peer.router.find_route,
        bytes_sent=peer.network.traffic.bytes_sent,
        bytes_received=peer.network.traffic.bytes_received,
    )


def is_removal_unconfirmed(peer: Peer) -> bool:
    """Return whether this former member's ledger may lack a readmission.

    Members that are ahead send heartbeats only after one. A replaced or restored disk may have lost it.
    """
    replica, quorum = peer.replica, peer.replica.quorum
    voter = replica.voter.current
    # A former member's ledger ends with its removal.
    was_trusted = peer.history.previous_state.is_trusted(peer.key, voter.incarnation)
    is_unconfirmed = (
        (voter.has_lost_state or voter.is_copy) and not was_trusted and replica.removal_confirmed_at is None
    )
    return not quorum.is_recovered and (quorum.is_behind or is_unconfirmed)


def get_peer_state(peer: Peer) -> str:
    quorum, state = peer.replica.quorum, peer.history.state
    has_model = peer.store.get_model(state.model_hash) is not None
    if peer.replica.replication.fork is not None:
        return "forked"
    if peer.key not in state.members and not peer.is_evaluator:
        if peer.consortium.is_excluded():
            return "removed"
        if not peer.history.has_left(peer.key) or peer.key in peer.pending.learners:
            return "finished" if state.is_finished and has_model else "learner"
        if is_removal_unconfirmed(peer):
            return "recovering" if _is_starting(peer) or quorum.is_behind else "no_quorum"
        return "leaving" if peer.removal_record.is_pending else "removed"
    if state.is_finished:
        return "finished" if has_model else "catching_up"
    if not quorum.is_recovered:
        return "recovering" if _is_starting(peer) or quorum.is_behind or quorum.has_quorum else "no_quorum"
    if not quorum.has_quorum and not quorum.is_behind:
        return "no_quorum"
    if not has_model or peer.replica.is_far_behind:
        return "catching_up"
    if peer.data.probe.is_pending and not peer.is_evaluator:
        return "recovering"
    return "paused" if state.configuration.is_paused else "ready"


def get_training_seconds(peer: Peer) -> float | None:
    """Return how long the trainer may train, so that its update is uploaded by the deadline."""
    data, state = peer.data, peer.history.state
    if not state.is_training or peer.key not in state.members:
        return None
    upload_seconds = data.shared_link.estimate_upload_seconds(data.bandwidth, data.session.update_bytes)
    lead_seconds = compute_lead_seconds(
        state.settings,
        peer.layout.data_size,
        data.submit_seconds,
        upload_seconds,
        is_deferred=is_upload_deferred(state),
    )
    observations = peer.replica.detector.online.values()
    lead_seconds = max(
        lead_seconds, compute_common_lead_seconds(state.settings, data.session.update_bytes, observations)
    )
    return max(0.0, peer.replica.clock.deadline - peer.now - lead_seconds - peer.links.round_trip_seconds)


def _describe_catch_up(peer: Peer) -> CatchUpProgress | None:
    catch_up, layout = peer.data.catch_up, peer.layout
    if catch_up.download is None:
        return None
    bytes_done = min(catch_up.download.received_chunk_count * layout.chunk_size, layout.data_size)
    return CatchUpProgress(
        catch_up.download.round_number, bytes_done, layout.data_size, catch_up.estimate_remaining_seconds()
    )


def _is_starting(peer: Peer) -> bool:
    return peer.now - peer.replica.quorum.started_at < peer.replica.detector.timeout_seconds
