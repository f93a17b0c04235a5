"""The `update_hash` of an entry with secure aggregation, from spec/secure-sums.md."""

import hmac


def blind_update_hash(private_key: bytes, study_id: bytes, round_number: int, update_hash: bytes) -> bytes:
    """`private_key` is the site's 32-byte Ed25519 key, and `update_hash` the SHA-256 of its submitted file."""
    return hmac.digest(private_key, f"swarmledger update {round_number} ".encode() + study_id + update_hash, "sha256")
