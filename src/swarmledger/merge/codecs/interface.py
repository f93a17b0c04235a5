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

    def merge_chunks(
        self,
        inputs: Mapping[int, Sequence[MergeInput]],
        bases: Mapping[int, Buffer],
        total_sample_count: int,
        keeps_indices: bool = False,
    ) -> dict[int, tuple[Buffer, Buffer]]:
        """For a study with one group, return each chunk's result of `combine_sums` and its decoded bytes."""
        create_steps = self.create_merging_steps
        return run_batch(
            {
                index: create_steps(index, items, total_sample_count, bases[index], keeps_indices)
                for index, items in inputs.items()
            }
        )

    def decode_merged(self, index: int, encoded: Buffer, base: Buffer) -> Buffer:
        """Return the model's chunk. There is no checksum: the caller verifies the result against the manifest."""
        return run_steps(self.create_decoding_steps(index, encoded, base))

    @abc.abstractmethod
    def get_encoding_parameters(self, sample_count: int, member_name: str) -> EncodingParameters:
        """Return the parameters that give the bytes of `encode_chunks`."""

    @abc.abstractmethod
    def create_encoding_steps(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, member_name: str
    ) -> Steps[tuple[Buffer, float]]:
        """Return the steps of `encode_chunks` for one chunk."""

    @abc.abstractmethod
    def create_merging_steps(
        self, index: int, inputs: Sequence[MergeInput], total_sample_count: int, base: Buffer, keeps_indices: bool
    ) -> Steps[tuple[Buffer, Buffer]]:
        """Return the steps of `merge_chunks` for one chunk."""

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
