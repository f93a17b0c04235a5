"""The transfer of a checkpoint and of the membership changes that prove it (`ledger/checkpoint.py`)."""

import bisect
import functools

from swarmledger import tuning
from swarmledger.ledger.checkpoint import MemberChain, VerifiedCheckpoint
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.requests import CheckpointReply, CheckpointRequest
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.database import Database
from swarmledger.transport.rpc import Rpc


async def serve_checkpoint(history: History, database: Database, runtime: Runtime, first_round: int) -> CheckpointReply:
    """The reply is empty if this peer lacks one of the membership changes from `first_round` on."""
    last_round, rounds = history.state.round, history.membership_rounds
    if not history.first_round <= first_round < last_round:
        return CheckpointReply()
    checkpoint = history.get_checkpoint(last_round)
    rounds = [*rounds[bisect.bisect_left(rounds, first_round) : bisect.bisect_left(rounds, last_round)], last_round]
    entries = await runtime.run_blocking(lambda: database.select_entries(rounds, tuning.MAX_ENTRY_REPLY_BYTES))
    return CheckpointReply(tuple(entries), checkpoint if len(entries) == len(rounds) else None)


async def fetch_checkpoint(rpc: Rpc, runtime: Runtime, source: Key, chain: MemberChain) -> VerifiedCheckpoint:
    while True:
        reply, _ = await rpc.call(source, CheckpointRequest(chain.round + 1), CheckpointReply)
        if not reply.entries:
            raise LedgerError(f"the source cannot prove a checkpoint from round {chain.round + 1}")
        if reply.checkpoint is not None:
            return await runtime.run_blocking(
                functools.partial(chain.verify_checkpoint, reply.entries, reply.checkpoint)
            )
        await runtime.run_blocking(functools.partial(chain.apply_changes, reply.entries))
