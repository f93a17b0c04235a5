"""The peer's boundary to the network: who may connect and ask for what.

| Key | Entries | Models and shared files | Updates and proposals |
|---|---|---|---|
| Member | all | all | all |
| Learner (an approved joiner) | all | all | reads proposals |
| Evaluator | all | all committed ones | reads proposals |
| Former evaluator | up to its removal | none | none |
| Former member | up to its last round | the model of its last round | none |
| Any other | none | none | none |

Only members, learners and evaluators may use relays and send large frames.

A member that the consortium has removed gets no published model, and may sign only what its removal needs. A finished
study of format 5 cannot remove it, and so treats it as a former member whose messages never arrive. Such a
member never gets the entry of that study's upgrade, which repeats the decisions since the finish.
"""

import functools
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from swarmledger.consensus.recovery import VoteWitness
from swarmledger.ledger.encoding import DECODE_ERRORS
from swarmledger.ledger.segment import Segment
from swarmledger.ledger.shared_files import list_settings_files
from swarmledger.ledger.signing import Key
from swarmledger.peer.consortium_view import ConsortiumView
from swarmledger.protocol.messages import MESSAGE_DECODER, BatchRenewal, CommandBatch
from swarmledger.protocol.requests import (
    REQUEST_DECODER,
    CheckpointRequest,
    EntriesReply,
    EntriesRequest,
    FileRequest,
    ForwardedRequest,
    ModelChunkRequest,
    ModelManifestRequest,
    ModelSurveyRequest,
    Request,
    RoundRequest,
)
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import TRANSIENT_ERRORS
from swarmledger.transport.rpc import BulkReply, RpcError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


class Gateway:
    """Decodes what arrives. Messages go to `replica`, and only permitted requests to `serve_request`."""

    def __init__(
        self,
        replica: Replica,
        context: TaskContext,
        serve_request: Callable[[Key, Request], Awaitable[object]],
        request_tick: Callable[..., None],
        get_consortium: Callable[[], ConsortiumView],
    ) -> None:
        self._replica = replica
        self._history = replica.history
        self._context = context
        self._serve_request = serve_request
        self._request_tick = request_tick
        self._get_consortium = get_consortium
        self._get_time = context.tasks.loop.time

    def is_authorized(self, key: Key) -> bool:
        return self._replica.is_participant(key) and not self._is_disconnected(key)

    def may_relay(self, key: Key) -> bool:
        return key in self._history.state.members and not self._is_disconnected(key)

    def create_handshake_payload(self, key: Key) -> bytes:
        return msgspec.msgpack.encode(self._replica.voter.witnesses.get(key))

    def handle_link_opened(self, key: Key, handshake_payload: bytes) -> None:
        self._replica.handle_link_opened(key, msgspec.msgpack.decode(handshake_payload, type=VoteWitness | None))
        self._context.on_change()

    def handle_link_closed(self, key: Key) -> None:
        self._replica.detector.record_closed_link(key, self._get_time())
        self._request_tick(is_urgent=True)

    def handle_connection_refused(self, key: Key) -> None:
        if self._replica.detector.record_refused_connection(key, self._get_time()):
            self._request_tick(is_urgent=True)

    def handle_message(self, source: Key, body: msgspec.Raw) -> None:
        if self._is_disconnected(source):
            return
        try:
            message = MESSAGE_DECODER.decode(body)
        except msgspec.ValidationError as error:
            # After an upgrade of the format, the link must remain, so that this peer can fetch the upgrade.
            logger.debug("ignored a message of an unknown schema: %s", error)
            return
        if isinstance(message, CommandBatch | BatchRenewal):
            commands = (
                message.commands if isinstance(message, CommandBatch) else self._replica.commands.get_commands(source)
            )
            if not all(self._get_consortium().may_sign(source, command.operation) for command in commands):
                return
        if self._replica.handle_message(source, message, now := self._get_time()):
            self._context.on_change()
        elif self._replica.detector.next_review_at <= now and not self._replica.idleness.is_sleeping:
            self._request_tick()

    async def handle_request(self, source: Key, body: msgspec.Raw) -> object:
        try:
            request = REQUEST_DECODER.decode(body)
        except DECODE_ERRORS as error:
            raise RpcError(f"malformed request: {error}") from error
        if not self._is_permitted(source, request):
            raise RpcError(f"this key is not permitted to make a {type(request).__name__}")
        if isinstance(request, ModelChunkRequest) and not self._may_read_all(source):
            # A delta against a later model would reveal that model.
            request = msgspec.structs.replace(request, merge_id=b"", base_hash=b"")
        if isinstance(request, ModelChunkRequest) and source in self._history.state.evaluators:
            request = self._restrict_to_committed_models(request)
        reply = await self._refuse_on_error(functools.partial(self._serve_request, source, request))
        if isinstance(reply, BulkReply):
            return BulkReply(functools.partial(self._refuse_on_error, reply.produce))
        return self._restrict_entries(source, reply) if isinstance(reply, EntriesReply) else reply

    def _restrict_entries(self, key: Key, reply: EntriesReply) -> EntriesReply:
        entries, final_round = reply.segment.entries, self._history.state.final_round
        if self._is_upgrade_withheld(key):
            if any(item.entry.round > final_round and not item.entry.rules.has_closing_entries for item in entries):
                return EntriesReply(Segment(tuple(item for item in entries if item.entry.round <= final_round)), None)
        return EntriesReply(Segment(entries, ()), None) if self._is_disconnected(key) else reply

    def _is_upgrade_withheld(self, key: Key) -> bool:
        state = self._history.state
        if not state.closing_entry_count or key in state.evaluators:
            return False
        return self._get_consortium().has_left_before_upgrade(key)

    def _is_disconnected(self, key: Key) -> bool:
        return self._get_consortium().is_disconnected(key)

    def _restrict_to_committed_models(self, request: ModelChunkRequest) -> ModelChunkRequest:
        """An uncommitted merge differs from its round's model by an update, and a patch or a delta would reveal it."""
        is_model_committed, is_base_committed = (
            value and value in reversed(self._history.model_hashes) for value in (request.model_hash, request.base_hash)
        )
        if not is_model_committed:
            raise RpcError(f"no entry of this peer has the model_hash {request.model_hash.hex()!r}")
        base_hash = request.base_hash if is_base_committed else b""
        return msgspec.structs.replace(request, merge_id=b"", base_hash=base_hash, superseded_merge_id=b"")

    def _may_read_all(self, key: Key) -> bool:
        """The members may have ended a learner's or an evaluator's access while this peer had no quorum."""
        replica, state = self._replica, self._history.state
        if key in state.members:
            return not state.is_finished or self._get_consortium().is_current_member(key)
        is_current = replica.quorum.has_quorum and replica.log_confirmed_at >= replica.quorum.gained_at
        return replica.is_participant(key) and is_current and not state.needs_import

    def _is_permitted_for_member(self, key: Key, request: Request) -> bool:
        state = self._history.state
        if isinstance(request, FileRequest):
            is_needed = not state.is_finished and request.file_id in list_settings_files(state.settings)
            return is_needed or self._get_consortium().is_current_member(key)
        if isinstance(request, ModelManifestRequest | ModelChunkRequest):
            return self._may_read_all(key) or request.model_hash == state.model_hash
        return isinstance(request, EntriesRequest | CheckpointRequest) or not self._is_disconnected(key)

    def _is_permitted(self, source: Key, request: Request) -> bool:
        members = self._history.state.members
        if self._replica.replication.fork is not None and not isinstance(request, EntriesRequest):
            return False
        if isinstance(request, CheckpointRequest) and self._is_upgrade_withheld(source):
            return False
        if source in members:
            if isinstance(request, ForwardedRequest):
                # The leader sees a forwarded reply too.
                keys = source, request.caller
                return all(key in members and self._is_permitted_for_member(key, request.request) for key in keys)
            return self._is_permitted_for_member(source, request)
        if isinstance(request, ModelSurveyRequest):
            return self._replica.is_participant(source)
        if self._may_read_all(source):
            return isinstance(request, RoundRequest | ModelManifestRequest | ModelChunkRequest | FileRequest)
        if (departure := self._history.departures.get(source)) is None:
            return isinstance(request, EntriesRequest) and source in self._history.state.former_evaluators
        if isinstance(request, ModelManifestRequest | ModelChunkRequest):
            model_hash = departure.model_hash
            return request.model_hash == model_hash and self._replica.environment.has_model_file(model_hash)
        return isinstance(request, EntriesRequest)

    async def _refuse_on_error(self, operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
        try:
            return await operation()
        except TRANSIENT_ERRORS as error:
            self._context.tasks.on_transient_error(error)
            raise RpcError(str(error)) from error
