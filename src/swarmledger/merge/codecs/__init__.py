"""Update encodings, each combined with a merge rule. spec/merge.md defines their results bit for bit."""

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.codecs.interface import Codec
from swarmledger.merge.codecs.lossless import LosslessCodec
from swarmledger.merge.codecs.pruning import PruningCodec
from swarmledger.merge.codecs.sizes import estimate_update_size
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.quantization import CODE_BITS, NARROW_CODE_BITS
from swarmledger.merge.rules import MergeInput, create_rule
from swarmledger.merge.rules.mean import MeanRule

__all__ = ["COMPRESSION_NAMES", "Codec", "MergeInput", "create_codec", "estimate_update_size"]

COMPRESSION_NAMES = ("lossless", *CODE_BITS)


def create_codec(
    layout: ModelLayout,
    compression: str,
    rule_name: str,
    clip_distance: float | None,
    seed: bytes,
    narrow_code_bits: int = 0,
    marks_pruned_elements: bool = False,
) -> Codec:
    """Return the codec for a round's settings. `seed` is the previous entry's hash.

    With `narrow_code_bits`, an int8 codec encodes its updates with that width. Every int8 codec merges all widths.
    """
    if narrow_code_bits and (compression != "int8" or narrow_code_bits not in NARROW_CODE_BITS):
        raise SwarmLedgerError(f"compression {compression!r} does not support narrow_code_bits = {narrow_code_bits}")
    rule = create_rule(rule_name, clip_distance)
    if compression == "lossless":
        return LosslessCodec(layout, rule)
    if compression not in CODE_BITS:
        raise SwarmLedgerError(f"compression is {compression!r}, expected one of: {', '.join(COMPRESSION_NAMES)}")
    if not isinstance(rule, MeanRule):
        raise SwarmLedgerError(f"merge rule {rule_name} needs compression 'lossless', got {compression!r}")
    return PruningCodec(layout, rule, compression, seed, narrow_code_bits, marks_pruned_elements)
