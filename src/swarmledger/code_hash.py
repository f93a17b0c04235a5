"""The hash by which a trainer declares its code. The agent sets it, and `swarmledger code hash` computes it."""

import os

from swarmledger.errors import RequestError

CODE_HASH_VARIABLE = "SWARMLEDGER_CODE_HASH"


def get_declared_code_hash() -> str | None:
    return os.environ.get(CODE_HASH_VARIABLE, "").strip().lower() or None


def check_code_hash(declared_hash: str | None, study_hash: str | None) -> None:
    """Both are hexadecimal. A trainer without a hash fits only a study without code."""
    if declared_hash == study_hash:
        return
    remedy = (
        "start it with `swarmledger agent`, or unpack the study's code with `swarmledger code show STUDY_DIR --output "
        f"DIR` and run it with {CODE_HASH_VARIABLE}=$(swarmledger code hash STUDY_DIR DIR)"
    )
    raise RequestError(
        "code_mismatch",
        f"this trainer declares {f'the code {declared_hash}' if declared_hash else 'no code'}, but "
        + (
            f"the study's is {study_hash}; {remedy}"
            if study_hash
            else f"the study has none; unset {CODE_HASH_VARIABLE}"
        ),
    )
