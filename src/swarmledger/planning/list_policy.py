"""What differs between the plan of a plain round and that of a round with secure aggregation."""

import enum
from collections.abc import Collection
from typing import Protocol

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.plan import PlanDraft


class Recovery(enum.Enum):
    """Whether the members can still compute the merge of the sealed list."""

    POSSIBLE = enum.auto()
    AWAITED = enum.auto()
    """Not at present, and neither other owners nor another leader can change that."""
    IMPOSSIBLE = enum.auto()


class ListPolicy(Protocol):
    """Serves one planner. It reads the draft, and never changes it."""

    @property
    def update_bytes(self) -> int:
        """The size of one encoded update."""

    def predict_scale(self) -> bytes:
        """Return the scale with which the sites start to encode."""

    def select_scale(
        self, scale: bytes, updates: Collection[UpdateHeader], table: MemberTable, *, is_final: bool
    ) -> bytes:
        """Return `scale`, or a new one if it does not fit `updates`. `is_final` says that they are sealed."""

    def is_decision_due(self, draft: PlanDraft, table: MemberTable) -> bool:
        """Return whether the ledger must now fix the sealed list, before the merge can continue."""

    def can_merge_without_site(self, key: Key, table: MemberTable) -> bool:
        """Return whether a complete update can be merged although its site has failed."""

    def assess_recovery(self, draft: PlanDraft, table: MemberTable, *, has_progressed: bool) -> Recovery:
        """Call once per review of a merge. `has_progressed` says that a chunk was processed since the last call."""


class PlainListPolicy:
    """Each update has its own scale, and the list needs no decision."""

    def __init__(self, update_bytes: int) -> None:
        self.update_bytes = update_bytes

    def predict_scale(self) -> bytes:
        return b""

    def select_scale(
        self, scale: bytes, updates: Collection[UpdateHeader], table: MemberTable, *, is_final: bool
    ) -> bytes:
        return scale

    def is_decision_due(self, draft: PlanDraft, table: MemberTable) -> bool:
        return False

    def can_merge_without_site(self, key: Key, table: MemberTable) -> bool:
        return True

    def assess_recovery(self, draft: PlanDraft, table: MemberTable, *, has_progressed: bool) -> Recovery:
        return Recovery.POSSIBLE
