"""Software faults with which a member stays online and votes.

`python -m harness.stalling_faults KIND ARGUMENTS` runs `swarmledger ARGUMENTS` with one of them:

| KIND | The peer |
|---|---|
| `wrong_hash` | Computes another wrong SHA-256 for each model that it assembles |
| `idle_leader` | Proposes nothing when it leads |
| `non_serving` | Sends no reply that has chunks |
| `withholding` | Answers probes, but no request for the chunks of a round or a model |
"""

import asyncio
import itertools
import sys
from collections.abc import Callable
from typing import Any
from unittest import mock

from swarmledger.cli.main import main
from swarmledger.peer.data_path import DataPath
from swarmledger.protocol.requests import ChunkReply, ModelChunkRequest, RoundChunkRequest
from swarmledger.replica.entry_builder import EntryBuilder
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.assembly import ModelAssembly
from swarmledger.transport.router import Router

WRONG_HASH_PREFIX = bytes(16)


def install_stalling_faults(has_fault: Callable[[str], bool]) -> None:
    """Patch this process permanently. `has_fault(KIND)` says whether the running peer has that fault."""
    hash_model, build_value, send_reply = ModelAssembly.hash_model, EntryBuilder.build_value, Router.send_reply
    serve_request = DataPath.serve_request
    error_numbers = itertools.count()

    async def compute_wrong_hash(*arguments: Any) -> StoredModel:
        model = await hash_model(*arguments)
        if has_fault("wrong_hash"):
            return model._replace(model_hash=WRONG_HASH_PREFIX + next(error_numbers).to_bytes(16))
        return model

    def build_no_value(*arguments: Any) -> object:
        value = build_value(*arguments)
        return None if has_fault("idle_leader") else value

    def send_no_chunks(*arguments: Any) -> None:
        if not (has_fault("non_serving") and any(isinstance(item, ChunkReply) for item in arguments)):
            send_reply(*arguments)

    async def withhold_chunks(*arguments: Any) -> object:
        while isinstance(arguments[-1], RoundChunkRequest | ModelChunkRequest) and has_fault("withholding"):
            await asyncio.sleep(0.5)
        return await serve_request(*arguments)

    mock.patch.object(DataPath, "serve_request", withhold_chunks).start()
    mock.patch.object(ModelAssembly, "hash_model", compute_wrong_hash).start()
    mock.patch.object(EntryBuilder, "build_value", build_no_value).start()
    mock.patch.object(Router, "send_reply", send_no_chunks).start()


if __name__ == "__main__":
    install_stalling_faults(lambda kind: kind == sys.argv[1])
    main(sys.argv[2:])
