"""Only a study's members know whether it would admit a key, so that key asks them through the consortium's links."""

import asyncio
import contextlib
from collections.abc import Callable

from swarmledger.consortium.membership import MembershipPlan
from swarmledger.ledger.commands.study_records import StudyProposal
from swarmledger.ledger.signing import Key
from swarmledger.peer.peer import Peer
from swarmledger.protocol.requests import AdmissionRequest, AdmissionState
from swarmledger.transport.rpc import RpcError

_MAX_REQUEST_COUNT = 3


def get_admission_state(root: Peer, peer: Peer | None, proposal: StudyProposal, key: Key) -> AdmissionState:
    """`peer` is this site's running peer in one of the studies of `proposal`."""
    if peer is None or peer.key not in peer.history.state.members or not peer.replica.quorum.is_current:
        return AdmissionState.UNKNOWN
    plan = MembershipPlan(root.history, peer.history, peer.pending, proposal)
    if plan.is_admission_due(key):
        return AdmissionState.DUE
    return AdmissionState.EXCLUDED if plan.is_excluded(key) else AdmissionState.UNKNOWN


async def confirm_admission_states(root: Peer, proposal: StudyProposal, is_expected: Callable[[bytes], bool]) -> bool:
    """Return whether `is_expected` accepts some participant's reply to an `AdmissionRequest`."""
    keys = [key for key in proposal.list_participant_keys() if key != root.key]
    root.runtime.random.shuffle(keys)
    keys.sort(key=lambda key: key not in root.replica.detector.online)
    for key in keys[:_MAX_REQUEST_COUNT]:
        if (states := await fetch_admission_states(root, proposal, key)) is not None and is_expected(states):
            return True
    return False


async def fetch_admission_states(root: Peer, proposal: StudyProposal, key: Key) -> bytes | None:
    """Return None if `key` is offline or runs release 0.5.0."""
    with contextlib.suppress(RpcError, TimeoutError):
        async with asyncio.timeout(root.replica.detector.timeout_seconds):
            return (await root.rpc.call(key, AdmissionRequest(proposal.proposal_id), bytes))[0]
    return None
