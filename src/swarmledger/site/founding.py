"""Creating a genesis and installing it in a site directory."""

import contextlib
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import tomlkit
from msgspec.structs import replace

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import encode_json, read_text, write_file
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, hash_value
from swarmledger.ledger.genesis import Genesis, Predecessor, check_genesis, format_genesis
from swarmledger.ledger.members import Member
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.state import create_initial_state
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.site.addresses import check_address
from swarmledger.site.directory import Site
from swarmledger.site.model_file import ModelDigest, ModelFile, ProgressCallback, ignore_progress
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.models import ModelFiles, create_layout


def create_genesis(
    settings: StudySettings,
    founders: Sequence[Member],
    layout: ModelLayout,
    digest: ModelDigest,
    predecessor: Predecessor | None = None,
    format_version: int = LEDGER_FORMAT_VERSION,
) -> Genesis:
    genesis = Genesis(
        format_version=format_version,
        created_at_milliseconds=time.time_ns() // 1_000_000,
        settings=settings,
        founders=tuple(founders),
        tensors=tuple((spec.name, spec.dtype, spec.shape) for spec in layout.tensors),
        model_hash=digest.model_hash,
        manifest_hash=digest.manifest_hash,
        predecessor=predecessor,
        tensor_catalog=digest.tensor_catalog,
    )
    check_genesis(genesis)
    create_initial_state(genesis)
    return genesis


def create_consortium_genesis(settings: StudySettings, founders: Sequence[Member]) -> Genesis:
    """The model is one zero. A peer that always has a model needs no second code path for a consortium."""
    with write_placeholder_model() as model:
        genesis = create_genesis(replace(settings, start_paused=True), founders, model.layout, model.compute_digest())
    return replace(genesis, is_consortium=True)


@contextlib.contextmanager
def write_placeholder_model() -> Iterator[ModelFile]:
    layout = ModelLayout([TensorSpec("placeholder", "F32", (1,))])
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory) / "model.safetensors").write_bytes(layout.header + bytes(layout.data_size))
        yield ModelFile(path)


def encode_genesis(genesis: Genesis) -> bytes:
    return encode_json(format_genesis(genesis))


def check_study_id(genesis: Genesis, expected_id: str | None, path: Path) -> None:
    study_id = hash_value(genesis).hex()
    if expected_id is not None and "".join(expected_id.split()).lower() != study_id:
        raise SwarmLedgerError(f"{path} describes the study {study_id}, not the expected study {expected_id}")


def join_study(
    site: Site,
    genesis: Genesis,
    model: ModelFile | None = None,
    seeds: Sequence[str] = (),
    on_progress: ProgressCallback = ignore_progress,
    *,
    is_evaluator: bool = False,
) -> None:
    """Install `genesis`. Repeating this for the same study adds the model or more seeds."""
    study_id = create_initial_state(genesis).study_id
    layout = create_layout(genesis)
    for seed in seeds:
        check_address(seed)
    if genesis.origin is not None and not (site.config.is_consortium_study or is_evaluator):
        raise SwarmLedgerError(
            "this genesis is that of a consortium's study; join the consortium, and approve the study, or pass "
            "--role evaluator"
        )
    if genesis.is_consortium and is_evaluator:
        raise SwarmLedgerError("an evaluator joins one study; pass a member's SITE_DIR/studies/NAME/genesis.json")
    if genesis.is_consortium and model is not None:
        raise SwarmLedgerError("a consortium has no model; omit --model")
    if seeds and site.config.is_consortium_study:
        raise SwarmLedgerError(f"a study gets its addresses from the consortium; pass --seed with {site.root_path}")
    with site.lock(), contextlib.ExitStack() as stack:
        model = stack.enter_context(write_placeholder_model()) if genesis.is_consortium else model
        has_genesis = site.genesis_path.exists()
        if has_genesis and (installed_id := hash_value(site.read_genesis())) != study_id:
            raise SwarmLedgerError(
                f"{site.path} already belongs to the study {installed_id.hex()}; "
                "create a new site directory with `swarmledger init` for another study"
            )
        if model is not None:
            model.install(ModelFiles(LocalDisk(site.data_path), layout), genesis.model_hash, on_progress)
        if not set(seeds) <= set(site.config.seeds):
            _write_seeds(site, list(dict.fromkeys([*site.config.seeds, *seeds])))
        if not has_genesis:
            write_file(site.genesis_path, encode_genesis(genesis))


def _write_seeds(site: Site, seeds: list[str]) -> None:
    """Edit peer.toml and keep the operator's comments."""
    document = tomlkit.parse(read_text(site.config_path))
    document["seeds"] = seeds
    write_file(site.config_path, tomlkit.dumps(document).encode(), site.config.get_file_mode(), overwrite=True)
