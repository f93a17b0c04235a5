"""This site's requests about published models. `ledger/commands/published_models.py` has the rules."""

from collections.abc import AsyncIterator

from swarmledger.errors import RequestError
from swarmledger.ledger.commands.model_records import (
    ModelOperation,
    PublishedModel,
    PublishModel,
    RetractModel,
    ScoreModel,
)
from swarmledger.ledger.commands.published_models import change_models, check_model_operation, find_published_model
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.shared_files import FileId
from swarmledger.ledger.statistics import check_name
from swarmledger.peer.peer import Peer
from swarmledger.peer.privacy import refuse_unnoised_values
from swarmledger.peer.queries import (
    refuse_if_forked,
    require_admission,
    require_history,
    require_known_decisions,
    require_membership,
    require_recovery,
    wait_for_leader_log,
)
from swarmledger.text import format_bytes


async def publish_model(peer: Peer, name: str, file_id: FileId, blocks: AsyncIterator[bytes]) -> PublishedModel:
    """Return once the log names the file. The other members then download it."""
    operation, files = PublishModel(name, *file_id), peer.data.files
    if file_id.byte_count != peer.layout.file_size:
        raise RequestError(
            "invalid_model", f"the body has {file_id.byte_count} bytes; the study's models have {peer.layout.file_size}"
        )
    await _check_request(peer, operation)
    if file_id not in files.store.manifests and (missing_bytes := await files.count_missing_bytes(file_id)):
        raise RequestError("disk_full", f"the model and the rounds need another {format_bytes(missing_bytes)} of disk")
    with files.pin_file(file_id):
        await files.store.store_upload(file_id, _check_header(peer.layout.header, blocks))
        return await submit_model_operation(peer, operation)


async def submit_model_operation(peer: Peer, operation: ModelOperation) -> PublishedModel:
    """A rival command in the same decision can make it ineffective. The second check then names the cause."""
    await _check_request(peer, operation)
    await peer.commands.submit_command(lambda _: operation)
    _check_operation(peer, operation)
    return await get_published_model(peer, operation.name)


async def get_published_model(peer: Peer, name: str) -> PublishedModel:
    refuse_if_forked(peer)
    if find_published_model(peer.history.state.command_state.published_models, name) is None:
        await require_known_decisions(peer)
        await wait_for_leader_log(peer)
    if (model := find_published_model(peer.history.state.command_state.published_models, name)) is None:
        raise RequestError("not_found", f"no model is published as {name!r}")
    return model


async def _check_request(peer: Peer, operation: ModelOperation) -> None:
    if peer.history.genesis.is_consortium:
        raise RequestError("bad_request", "a consortium has no models; use a study's directory, SITE_DIR/studies/NAME")
    refuse_unnoised_values(peer, "published models and their scores")
    require_recovery(peer)
    models = peer.history.state.command_state.published_models
    if not isinstance(operation, PublishModel) and find_published_model(models, operation.name) is None:
        await require_known_decisions(peer)
    await wait_for_leader_log(peer)
    _check_operation(peer, operation)
    await _check_publishing_site(peer, operation)


async def _check_publishing_site(peer: Peer, operation: ModelOperation) -> None:
    """The ledger's rule knows only the publisher's key, and permits any member once that key is replaced."""
    history = peer.history
    model = find_published_model(history.state.command_state.published_models, operation.name)
    if model is None or model.publisher_key in history.state.members:
        return
    if isinstance(operation, RetractModel) or (isinstance(operation, PublishModel) and model.is_retracted):
        await require_history(peer, 0)
        get_site_id = history.scoreboard.index.sites.get_site_id
        site_id = get_site_id(model.publisher_key)
        names = {item.key: item.name for item in history.state.members if get_site_id(item.key) == site_id}
        if names and peer.key not in names:
            message = f"only {min(names.values())!r} can retract or restore {model.name!r} while it is a member"
            raise RequestError("invalid_model", message)


def _check_operation(peer: Peer, operation: ModelOperation) -> None:
    (require_admission if isinstance(operation, ScoreModel) else require_membership)(peer)
    try:
        if isinstance(operation, PublishModel):
            check_name("a model's name", operation.name)
        check_model_operation(operation)
        change_models(peer.history.state, peer.history.state.command_state.published_models, peer.key, operation)
    except LedgerError as error:
        raise RequestError("invalid_model", str(error)) from error


async def _check_header(header: bytes, blocks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    offset = 0
    async for block in blocks:
        expected = header[offset : offset + len(block)]
        if not block.startswith(expected):
            raise RequestError("invalid_model", "the body is not a model of this study in the canonical form")
        offset += len(block)
        yield block
