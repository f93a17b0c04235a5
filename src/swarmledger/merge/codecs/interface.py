"""The interface between the data path and a round's update encoding and merge rule."""

import abc
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmledger.merge.rules import MergeInput
from swarmledger.merge.schema import Buffer
from swarmledger.merge.steps import Steps, run_batch, run_steps


class EncodingParameters(NamedTuple):
    """What `batch_encoder.py` needs to encode one update. The defaults are those of `lossless`."""

    code_bits: int = 0
    prefix: bytes = b""
    """Precedes each chunk that has quantized runs."""
    default_flags: bytes = b""
    magnitude_limit: float = 0.0
    seed: int = 0


class MergeParameters(NamedTuple):
    """What `batch_merger.py` needs to merge a list of updates. The defaults are those of `lossless`."""

    weights: tuple[tuple[int, float | None, float], ...]
    """For each update: its sample count, its clipping factor or None, and its magnitude limit."""
    total_sample_count: int
    encoding_number: int = 1
    default_flags: bytes = b""
    max_difference: float = 0.0
    seed: int = 0


class Codec(abc.ABC):
    """Immutable and thread-safe. `base` is always chunk `index` of the previous model, and `bases` has such chunks.

    An update is encoded once at its site, travels and is stored encoded, and is decoded only inside `sum_inputs`.
    A result may share memory with an argument. Every method raises SchemaError for malformed input.
    """

    def encode_chunks(
        self, chunks: Mapping[int, Buffer], bases: Mapping[int, Buffer], sample_count: int, member_name: str
    ) -> dict[int, tuple[Buffer, float]]:
        """Validate chunks of an update. Return each one's encoding and its share of the update's squared distance."""
        create_steps = self.create_encoding_steps
        return run_batch(
            {
                index: create_steps(index, data, bases[index], sample_count, member_name)
                for index, data in chunks.items()
            }
        )

    def decode_merged(self, index: int, encoded: Buffer, base: Buffer) -> Buffer:
        """Return the model's chunk. There is no checksum: the caller verifies the result against the manifest."""
        return run_steps(self.create_decoding_steps(index, encoded, base))

    def find_unbatched_chunks(self, chunks: Mapping[int, Buffer]) -> set[int]:
        """Return the indices of an update's chunks for which `batch_encoder.py` may give other bytes."""
        return set()

    @abc.abstractmethod
    def get_encoding_parameters(self, sample_count: int, member_name: str) -> EncodingParameters:
        """Return the parameters that give the bytes of `encode_chunks`."""

    @abc.abstractmethod
    def create_encoding_steps(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, member_name: str
    ) -> Steps[tuple[Buffer, float]]:
        """Return the steps of `encode_chunks` for one chunk."""

    @abc.abstractmethod
    def get_merge_parameters(
        self, updates: Sequence[tuple[int, float]], total_sample_count: int
    ) -> MergeParameters | None:
        """`updates` has each sample count and distance. Return None for a rule that has no native kernel."""

    @abc.abstractmethod
    def create_decoding_steps(self, index: int, encoded: Buffer, base: Buffer) -> Steps[Buffer]:
        """Return the steps of `decode_merged`."""

    @abc.abstractmethod
    def sum_inputs(self, index: int, inputs: Sequence[MergeInput], base: Buffer) -> Buffer:
        """Return one group's partial sum. `inputs` is non-empty, in entry order, and holds encoded chunks."""

    @abc.abstractmethod
    def combine_sums(
        self, index: int, partials: Sequence[Buffer], total_sample_count: int, base: Buffer, keeps_indices: bool = False
    ) -> Buffer:
        """Return the encoded merged chunk, given the partial sums of all non-empty groups in group order.

        With `keeps_indices`, the index tensors keep the values of `base`.
        """

    @abc.abstractmethod
    def estimate_encoded_fraction(self) -> float:
        """Return the expected encoded size / raw size of an update, for use before any has been measured."""
