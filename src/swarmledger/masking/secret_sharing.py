"""Shamir's secret sharing of 32-byte secrets. Fewer than `threshold` shares say nothing about a secret.

A share is the value of a random polynomial at the holder's coordinate. The secret is its value at coordinate 0.
"""

import functools
import math
from collections.abc import Callable, Mapping

SECRET_SIZE = 32
SHARE_SIZE = 33
PRIME = 2**256 + 297
"""The smallest prime above every secret."""

# Reducing 128 extra random bits modulo PRIME leaves a bias below 2**-128.
_COEFFICIENT_SIZE = SHARE_SIZE + 16


def split_secret(secret: bytes, threshold: int, share_count: int, create_token: Callable[[int], bytes]) -> list[bytes]:
    """Return the values at the coordinates 0 to `share_count`. `create_token` returns secret random bytes."""
    token = create_token((threshold - 1) * _COEFFICIENT_SIZE)
    coefficients = [
        int.from_bytes(token[offset : offset + _COEFFICIENT_SIZE]) % PRIME
        for offset in range(0, len(token), _COEFFICIENT_SIZE)
    ]
    coefficients.append(int.from_bytes(secret))
    shares = []
    for coordinate in range(share_count + 1):
        value = 0
        for coefficient in coefficients:
            value = value * coordinate + coefficient
        shares.append((value % PRIME).to_bytes(SHARE_SIZE))
    return shares


def combine_shares(shares: Mapping[int, bytes]) -> bytes:
    """Return the secret, given at least `threshold` shares by their coordinates, or the value at coordinate 0."""
    weights = _compute_lagrange_weights(tuple(shares))
    value = sum(weight * int.from_bytes(share) for weight, share in zip(weights, shares.values(), strict=True))
    return (value % PRIME).to_bytes(SHARE_SIZE)[-SECRET_SIZE:]


@functools.lru_cache(maxsize=64)
def _compute_lagrange_weights(coordinates: tuple[int, ...]) -> list[int]:
    weights = []
    for coordinate in coordinates:
        others = [other for other in coordinates if other != coordinate]
        weights.append(math.prod(others) * pow(math.prod(other - coordinate for other in others), -1, PRIME) % PRIME)
    return weights
