"""What a study's status says about running its code. The agent and the runner apply the same rules."""

from collections.abc import Mapping
from typing import Any

ENDED_STATES = frozenset({"finished", "leaving", "removed", "forked", "deleted", "abandoned"})
# In any other state, the peer's ledger may be outdated and name earlier code.
CURRENT_STATES = ENDED_STATES | {"ready", "paused"}
REVOCATION_REASON = "this site has revoked the code"


def can_start_trainer(status: Mapping[str, Any]) -> bool:
    """After the finish, a site that has contributed still scores the final model."""
    return status["state"] not in ENDED_STATES or (status["state"] == "finished" and bool(status["last_merged_round"]))


def find_prohibition(status: Mapping[str, Any], code_hash: str) -> str | None:
    """Return why the code with `code_hash` must stop at once, if it must. The finish permits a last evaluation."""
    code = status["code"]
    if status["state"] in ENDED_STATES - {"finished"}:
        return f"the study's state is {status['state']}"
    if code is not None and code["hash"] == code_hash:
        return None if code["is_approved"] else REVOCATION_REASON
    return "the study's code has changed" if status["state"] in CURRENT_STATES else None
