"""What a `Replica` asks of its driver, and what it reads from it.

The driver performs `Send` at once, and the other actions concurrently. It reports the end of each one with
`Replica.handle_result`, where None stands for a failure. The replica repeats an action for as long as it needs it.
"""

from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

from swarmledger.consensus.acceptor import VoterState
from swarmledger.consensus.recovery import VoteWitness
from swarmledger.ledger.checkpoint import MemberChain, VerifiedCheckpoint
from swarmledger.ledger.entry import CommittedDecision, Decision, Entry
from swarmledger.ledger.segment import Committed, Fork
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.merge.layout import ModelLayout
from swarmledger.protocol.messages import Message
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.protocol.reports import ModelId
from swarmledger.protocol.requests import ReplicaRequest


class Send(NamedTuple):
    destinations: Sequence[Key]
    message: Message


class Call(NamedTuple):
    """The result is the reply."""

    destination: Key
    request: ReplicaRequest


class ValidateValue(NamedTuple):
    """Check a proposal's signatures and rules off the event loop. The result is the state after it."""

    state: StudyState
    value: Entry | Decision


class ValidateRecords(NamedTuple):
    """The same for consecutive certified records. The result is the state after each."""

    state: StudyState
    records: Sequence[Committed]
    source: Key


class FindFork(NamedTuple):
    """Compare the stored ledger with that of `source`. The result is a `Fork`."""

    source: Key


class FetchCheckpoint(NamedTuple):
    """Follow `chain` to the newest checkpoint of `source`. The result is a `VerifiedCheckpoint`."""

    source: Key
    chain: MemberChain


class Write(NamedTuple):
    """Store these in one durable transaction, and then pass each of `records` to `Replica.commit_record`.

    A `checkpoint` precedes the records, and is passed to `Replica.commit_checkpoint` first.
    Only one write is in progress at a time. The result is True.
    """

    voter: VoterState | None
    records: Sequence[tuple[Committed, StudyState]]
    decisions: tuple[CommittedDecision, ...]
    fork: Fork | None
    witnesses: list[tuple[Key, VoteWitness]]
    checkpoint: VerifiedCheckpoint | None = None


Action = Send | Call | ValidateValue | ValidateRecords | FindFork | FetchCheckpoint | Write


class Environment(NamedTuple):
    """What a replica reads from the rest of its peer. No function blocks or changes the peer's state."""

    get_pending: Callable[[], PendingProposals]
    get_linked_keys: Callable[[], Collection[Key]]
    has_route: Callable[[Key], bool]
    is_receiving_from: Callable[[Key], bool]
    """Whether a part of a frame has arrived on the direct link within the last heartbeat interval."""
    has_tried_every_address: Callable[[], bool]
    has_model_file: Callable[[bytes], bool]
    """Also true for a file that awaits verification."""
    holds_model: Callable[[ModelId], bool]
    """True only for a verified, durable model."""
    may_claim_incarnation: Callable[[bytes], bool]
    """Whether no retained model depends on the disk that the incarnation replaces."""
    get_layout: Callable[[], ModelLayout]
    get_update_bytes: Callable[[], int]
    get_wall_time: Callable[[], float]
    create_token: Callable[[int], bytes]
    choose_random_key: Callable[[Sequence[Key]], Key]
    has_vote_witness: bool = False
