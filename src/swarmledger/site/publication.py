"""What `model publish` sends. Like an update, it has the study's own values in each tensor that stays at the site.

Only a module shows which tensors those are. `save_model` records them in its file, and otherwise the operator must
name them. See journal/bug-published-model-has-local-buffers.md.
"""

import fnmatch
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.tensor_catalog import LocalTensor
from swarmledger.merge.schema import compute_tensor_size
from swarmledger.site.checkpoints import read_catalog
from swarmledger.site.model_file import ModelFile
from swarmledger.site.reader import SiteReader
from swarmledger.storage.models import StoredModel


class Publication(ModelFile):
    """`local_patterns` are globs of further local tensors. None means that the operator has made no statement."""

    def __init__(self, path: Path, reader: SiteReader, local_patterns: Sequence[str] | None) -> None:
        genesis = reader.genesis
        self.local_names = _find_local_names(path, genesis, local_patterns)
        """The study's tensors whose values do not come from the file."""
        local_tensors = [LocalTensor(name, "", (), None, False) for name in sorted(self.local_names)]
        catalog = replace(genesis.tensor_catalog, local_tensors=(*genesis.tensor_catalog.local_tensors, *local_tensors))
        shared_tensors = tuple(tensor for tensor in genesis.tensors if tensor[0] not in self.local_names)
        super().__init__(path, replace(genesis, tensors=shared_tensors, tensor_catalog=catalog), requires_names=True)
        self.layout = reader.models.layout
        self._study_model = _open_newest_model(reader) if self.local_names else None

    def iterate_canonical_blocks(self) -> Iterator[bytes]:
        end_offset, chunk_size = 0, self.layout.chunk_size
        for spec in self.layout.tensors:
            offset, end_offset = end_offset, end_offset + compute_tensor_size(spec)
            if self._study_model is None or spec.name not in self.local_names:
                yield from self._locations[spec.name].iterate_blocks()
                continue
            while offset < end_offset:
                index, start = divmod(offset, chunk_size)
                yield (block := self._study_model.read_chunks(index)[start : start + end_offset - offset])
                offset += len(block)


def _find_local_names(path: Path, genesis: Genesis, local_patterns: Sequence[str] | None) -> set[str]:
    catalog, study_names = read_catalog(path), [name for name, _, _ in genesis.tensors]
    if local_patterns is None and not catalog.local_tensors:
        raise SwarmLedgerError(
            f"{path} does not record which tensors stay at this site, such as a loss's class weights; if the model "
            "has none beyond those that the study lacks, pass --all-tensors; otherwise pass --local-tensors PATTERN, "
            "or write the file with swarmledger.torch.save_model and the callback's local_tensors"
        )
    names = {tensor.name for tensor in catalog.local_tensors}
    names |= {alias for alias, name in catalog.aliases if name in names}
    for pattern in local_patterns or ():
        if not (matching_names := [name for name in study_names if fnmatch.fnmatchcase(name, pattern)]):
            raise SwarmLedgerError(
                f"--local-tensors {pattern!r} matches no tensor of the study, such as {study_names[0]!r}"
            )
        names.update(matching_names)
    if names.issuperset(study_names):
        raise SwarmLedgerError(f"{path} has no tensor to publish: all of the study's tensors are local")
    return names.intersection(study_names)


def _open_newest_model(reader: SiteReader) -> StoredModel:
    rounds = reader.list_retained_rounds(reader.models.list_models())
    return reader.open_round_model(max(rounds, default=reader.committed_round), len)
