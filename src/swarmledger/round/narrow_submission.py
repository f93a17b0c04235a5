"""An update with fewer bits per code than the study's `int8`. `planning/code_widths.py` selects its width."""

from msgspec.structs import replace

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.merge.codecs import Codec
from swarmledger.merge.schema import Buffer
from swarmledger.round.blocks import ChunkChecksums
from swarmledger.round.services import RoundServices
from swarmledger.round.submit import PlainSubmission, UpdateRequest, hash_digests
from swarmledger.storage.models import StoredModel


class NarrowSubmission(PlainSubmission):
    """Also encodes each block into `fallback`, with 8 bits, because the trainer sends its weights only once.

    The two have different update IDs, and share one scratch.
    """

    def __init__(self, fallback: PlainSubmission, code_bits: int, codec: Codec, services: RoundServices) -> None:
        super().__init__(fallback._member_name, fallback.sample_count, fallback.scratch, codec, services)
        self.fallback = fallback
        self.code_bits = code_bits

    def create_fallback_header(self, header: UpdateHeader) -> UpdateHeader:
        """Return the header to sign for `fallback`, given that of this submission."""
        manifest_hash = hash_digests(self.fallback._digests)
        return replace(header, update_id=self.fallback.update_id, manifest_hash=manifest_hash, code_bits=0)

    def _encode_chunks(self, chunks: dict[int, Buffer], base: StoredModel) -> ChunkChecksums:
        super()._encode_chunks(chunks, base)
        self.fallback._untrained_names = self._untrained_names
        return self.fallback._encode_chunks(chunks, base)

    def _create_header(self, request: UpdateRequest) -> UpdateHeader:
        return replace(super()._create_header(request), code_bits=self.code_bits)
