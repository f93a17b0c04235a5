"""The fingerprint of a trainer's preprocessing. Weights that were trained on other inputs must not be merged.

The declared fingerprint must equal the study's, and None equals only None: a study without the setting cannot compare
its trainers' fingerprints, so it refuses them.
"""

import hashlib
import json
from typing import Any

import msgspec

from swarmledger.errors import RequestError, SwarmLedgerError


def hash_preprocessing(configuration: object) -> str:
    """Return a `preprocessing_fingerprint` for JSON-like data, which may contain arrays. Key order has no effect."""
    try:
        values = msgspec.to_builtins(configuration, enc_hook=_convert_array, order="sorted")
        # Unlike msgspec, `json` distinguishes NaN, the infinities and None.
        content = json.dumps(values, separators=(",", ":")).encode()
    except (TypeError, ValueError, RecursionError) as error:
        raise SwarmLedgerError(f"configuration must consist of JSON values and arrays: {error}") from error
    return f"sha256:{hashlib.sha256(content).hexdigest()}"


def check_preprocessing_fingerprint(declared_fingerprint: str | None, study_fingerprint: str | None) -> None:
    if declared_fingerprint == study_fingerprint:
        return
    if study_fingerprint is None:
        remedy = "if it is right for all sites, run `swarmledger study set SITE_DIR preprocessing_fingerprint=VALUE`"
    elif declared_fingerprint is None:
        remedy = "compute it from this site's preprocessing, and pass it as preprocessing_fingerprint"
    else:
        remedy = "use the study's preprocessing at this site, such as the same spacing and normalization"
    declared_text, study_text = (
        "not set" if value is None else repr(value) for value in (declared_fingerprint, study_fingerprint)
    )
    raise RequestError(
        "preprocessing_mismatch",
        f"this trainer's preprocessing_fingerprint is {declared_text}, but the study's is {study_text}; {remedy}",
    )


def _convert_array(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise TypeError(f"got a {type(value).__name__}")
    return value.tolist()
