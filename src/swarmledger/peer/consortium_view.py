"""What a study's peer takes from its consortium, whose ledger is not a part of the study's."""

from typing import Any

from swarmledger.ledger.commands.records import ChangeApprovals, Operation, SetAddress
from swarmledger.ledger.governance import Change
from swarmledger.ledger.signing import Key


class ConsortiumView:
    """These results are those of a study without a consortium. `consortium/reconciler.py` overrides them."""

    def has_removed(self, key: Key) -> bool:
        """Return whether `key` is a member of the study that the consortium has removed."""
        return False

    def is_disconnected(self, key: Key) -> bool:
        """Return whether the consortium has removed `key` and no entry can follow. Its copies do not count."""
        return False

    def has_left_before_upgrade(self, key: Key) -> bool:
        """Return whether the consortium has removed `key` in a format without closing entries, or may have."""
        return False

    def is_current_member(self, key: Key) -> bool:
        """Return whether the study's member `key` is known to be in the consortium."""
        return not self.has_removed(key)

    def is_excluded(self) -> bool:
        """Return whether the study has removed this site under another key, so that this key gets no entry."""
        return False

    def may_sign(self, key: Key, operation: Operation) -> bool:
        """A removed member may only help the study to apply its removal."""
        return isinstance(operation, ChangeApprovals | SetAddress) or not self.has_removed(key)

    def find_site_keys(self, key: Key) -> set[Key]:
        """Return all keys of the site of `key`. Raises RequestError while they are unknown."""
        return {key}

    def list_seeds(self) -> list[str]:
        """Return the consortium's current addresses of a few participants, which the study's ledger may lack."""
        return []

    async def request_abandonment(self) -> dict[str, Any] | None:
        """Return the answer to `study finish` if the consortium decides on it, because the study has no majority."""
        return None

    def check_request(self, change: Change) -> None:
        """Raise RequestError if the automatic approvals would undo an operator's request of `change`."""

    def check_approval(self, change: Change) -> None:
        """Raise RequestError if no request may add this site's approval of `change`."""

    def find_automatic_change(self, key: Key) -> Change | None:
        """Return the removal or replacement of `key` that this peer approves without its operator."""
        return None

    def is_automatic(self, change: Change) -> bool:
        """Return whether this peer approves `change` without its operator, and would do so again."""
        return False
