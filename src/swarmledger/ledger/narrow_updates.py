"""The limit on the rounding error of a list with narrow updates, which have fewer bits than the study's `int8`.

An update's rounding error enters the mean times its weight. The invariant: the expected variance of a list's rounding
errors is at most `MAX_VARIANCE_RATIO` times that of the same list with 8 bits. See journal/narrow-updates.md.
"""

import math
from collections.abc import Collection, Mapping, Sequence

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.update_weights import apply_weight_limits

FULL_CODE_BITS = 8
MAX_VARIANCE_RATIO = 1.5
VARIANCE_FACTORS = {code_bits: 2 * 127**2 / (2 ** (code_bits - 1) - 1) ** 2 for code_bits in range(3, FULL_CODE_BITS)}
"""By narrow width, relative to 8 bits. Stochastic rounding has twice the variance of rounding to nearest."""


def allows_narrow_updates(state: StudyState) -> bool:
    return state.rules.has_narrow_updates and state.settings.update_encoding == "int8"


def check_code_bits(state: StudyState, header: UpdateHeader) -> None:
    if header.code_bits and not (allows_narrow_updates(state) and header.code_bits in VARIANCE_FACTORS):
        raise LedgerError(f"round {header.round} does not allow an update with code_bits = {header.code_bits}")


def compute_variance_shares(updates: Collection[UpdateHeader], clip_distance: float) -> dict[Key, float]:
    """Return each update's share of the rounding variance with 8 bits. It is 1 for all if a distance is not finite."""
    if not all(math.isfinite(update.distance + update.matrix_distance) for update in updates):
        return {update.signer: 1.0 for update in updates}
    distances = [
        update.matrix_distance * (clip_distance / update.distance if update.distance > clip_distance else 1.0)
        for update in updates
    ]
    # The division keeps the squares finite.
    unit = max(map(abs, distances), default=0.0) or 1.0
    steps = [update.sample_count * (distance / unit) for update, distance in zip(updates, distances, strict=True)]
    total = math.fsum(step * step for step in steps) or 1.0
    return {update.signer: step * step / total for update, step in zip(updates, steps, strict=True)}


def compute_variance_ratio(shares: Mapping[Key, float], narrow_code_bits: Mapping[Key, int]) -> float:
    return 1 + math.fsum(shares[key] * (VARIANCE_FACTORS[bits] - 1) for key, bits in narrow_code_bits.items())


def exceeds_error_limit(updates: Sequence[UpdateHeader], state: StudyState) -> bool:
    """Every update has passed `check_code_bits`."""
    if not (narrow_code_bits := {update.signer: update.code_bits for update in updates if update.code_bits}):
        return False
    updates = apply_weight_limits(updates, state.contribution_rule.compute_weight_limits(updates))
    shares = compute_variance_shares(updates, state.settings.effective_clip_distance)
    return compute_variance_ratio(shares, narrow_code_bits) > MAX_VARIANCE_RATIO
