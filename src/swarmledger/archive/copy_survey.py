"""Asks the members for their copies. A round or shared file is *safe* once a majority confirms a verified, synced copy.

Everything that permits erasing a disk uses this rule: a new disk's vote, a joiner's admission, a removal and
`status --check`. Heartbeats cannot replace it, because they may be older than the loss of a disk or of a file.
"""

import asyncio
import collections
import contextlib
from collections.abc import Callable, Collection

import msgspec

from swarmledger import tuning
from swarmledger.archive.copy_verifier import CopyVerifier
from swarmledger.ledger.history import History
from swarmledger.ledger.shared_files import FileId
from swarmledger.ledger.signing import Key
from swarmledger.protocol.model_copy_count import CopyId, decode_copy_ids, encode_copy_ids
from swarmledger.protocol.requests import ModelCopiesReply, ModelCopiesRequest, ModelSurveyRequest
from swarmledger.runtime.context import TaskContext
from swarmledger.transport.rpc import Rpc, RpcError


def _create_reply(copy_ids: Collection[CopyId], is_verifying: bool) -> ModelCopiesReply:
    rounds, file_ids = encode_copy_ids(copy_ids)
    return ModelCopiesReply(rounds, is_verifying, file_ids)


_NO_COPIES = _create_reply((), is_verifying=False)


class CopySurvey:
    """A joiner may not know the current members, so it lets one of them survey the others."""

    def __init__(
        self,
        key: Key,
        history: History,
        verifier: CopyVerifier,
        rpc: Rpc,
        has_route: Callable[[Key], bool],
        is_authorized: Callable[[Key], bool],
        context: TaskContext,
    ) -> None:
        self._key = key
        self._history = history
        self.verifier = verifier
        self._rpc = rpc
        self._has_route = has_route
        self._is_authorized = is_authorized
        self._context = context
        self._first_request_times: dict[tuple[Key, int], float] = {}

    async def find_safe_copies(
        self,
        copy_ids: Collection[CopyId],
        max_age_seconds: float,
        min_copy_count: int = 0,
        *,
        excluded_keys: Collection[Key] = (),
    ) -> tuple[set[CopyId], bool]:
        """Return the safe ones of `copy_ids`, and whether a member is still verifying, within two timeouts.

        A copy counts if it was read at most `max_age_seconds` ago. `min_copy_count` may demand more than a majority.
        The copies of `excluded_keys` do not count.
        """
        rounds, file_ids = encode_copy_ids(copy_ids)
        request = ModelSurveyRequest(rounds, max_age_seconds, min_copy_count, tuple(excluded_keys), file_ids)
        members, reply = self._history.state.members, _NO_COPIES
        if self._key in members:
            reply = await self._survey_members(request)
        elif keys := list(filter(self._has_route, members.keys)):
            with contextlib.suppress(RpcError, TimeoutError):
                async with asyncio.timeout(2 * self._context.get_timeout_seconds()):
                    reply, _ = await self._rpc.call(
                        self._context.runtime.random.choice(keys), request, ModelCopiesReply
                    )
        return set(decode_copy_ids(reply.rounds, reply.file_ids, self._history.state.round)), reply.is_verifying

    async def serve_copies(self, request: ModelCopiesRequest) -> ModelCopiesReply:
        """A majority that agrees on `membership_hash` also shows that the caller counts the current members."""
        state = self._history.state
        if request.membership_hash != state.membership_hash:
            raise RpcError("the caller has another set of members")
        copy_ids = decode_copy_ids(request.rounds, request.file_ids, state.round)
        return _create_reply(*await self.verifier.confirm_copies(copy_ids, request.max_age_seconds))

    async def serve_survey(self, source: Key, request: ModelSurveyRequest) -> ModelCopiesReply:
        """`source` cannot make the members read their copies repeatedly."""
        members, now = self._history.state.members, self._context.get_time()
        if self._key not in members or source in members:
            raise RpcError("a survey is run by a member for a non-member")
        departure = self._history.departures.get(source)
        first_request_at = self._first_request_times.setdefault((source, departure.round if departure else 0), now)
        max_age_seconds = max(request.max_age_seconds, now - first_request_at)
        return await self._survey_members(msgspec.structs.replace(request, max_age_seconds=max_age_seconds))

    async def _survey_members(self, survey: ModelSurveyRequest) -> ModelCopiesReply:
        """A call without a route dials, which a large study cannot afford for every member.

        A member that the gateway does not authorize may still answer, but no new disk can rely on its copies.
        """
        state = self._history.state
        copy_ids = decode_copy_ids(survey.rounds, survey.file_ids, state.round)
        required_count = max(state.members.majority, survey.min_copy_count)
        may_dial = len(state.members) <= tuning.MAX_PENDING_CONNECTIONS
        keys = [key for key in state.members.keys if may_dial or key == self._key or self._has_route(key)]
        keys = [key for key in keys if key not in survey.excluded_keys and self._is_authorized(key)]
        if len(keys) < required_count:
            return _NO_COPIES
        rounds, file_ids = encode_copy_ids(copy_ids)
        request = ModelCopiesRequest(rounds, survey.max_age_seconds, state.membership_hash, file_ids)
        calls = [self._context.tasks.start_task(self._request_copies(key, request)) for key in keys]
        reply_counts, is_verifying = collections.Counter[tuple[bytes, tuple[FileId, ...]]](), False
        try:
            with contextlib.suppress(TimeoutError):
                for call in asyncio.as_completed(calls, timeout=self._context.get_timeout_seconds()):
                    reply = await call
                    reply_counts[reply.rounds, reply.file_ids] += 1
                    is_verifying |= reply.is_verifying
                    if reply_counts[rounds, file_ids] >= required_count:
                        break
        finally:
            for task in calls:
                task.cancel()
        copy_counts = collections.Counter[CopyId]()
        for encoded, reply_count in reply_counts.items():
            copy_counts.update(dict.fromkeys(decode_copy_ids(*encoded, state.round), reply_count))
        return _create_reply([item for item in copy_ids if copy_counts[item] >= required_count], is_verifying)

    async def _request_copies(self, key: Key, request: ModelCopiesRequest) -> ModelCopiesReply:
        with contextlib.suppress(RpcError):
            if key == self._key:
                return await self.serve_copies(request)
            return (await self._rpc.call(key, request, ModelCopiesReply))[0]
        return _NO_COPIES
