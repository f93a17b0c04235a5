"""What a header declares about earlier masked sums, and which member sets secure aggregation supports.

Each group has its own masks, so the members see one sum per group.
"""

from swarmledger.ledger.encoding import LedgerError, Record
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import is_exchange_key

MIN_SUM_UPDATE_COUNT = 3
"""From a sum of two updates, each of the two sites can compute the other's."""

ALL_GROUPS = -1

UNRESOLVED_DEVIATION_LEVEL = 1
"""The `deviation_level` of every deviation below the resolution of a sketch."""


class EarlierSum(Record, frozen=True):
    """A sum of an earlier round, which had an update of the same site from the same base model.

    `group_index` is ALL_GROUPS for the total of several groups. `changed_count` is the sum's number of updates at a
    distance above 0, and `was_contributor` says whether the site is among its `contributor_count` contributors.
    `is_repeated` says that the site's two updates have equal values, and in format 2 also an equal weight.
    `weight_ratio` is then the new weight divided by the earlier one. Unless `is_verified`, the site could not compare
    the values, as after a replacement of its key, and assumes a repeat because the distances are equal.
    `was_unmasked` says that the earlier round was not secure, so its members may know the repeated values.
    `matrix_counts` has twice the number of each matrix's contributors, plus 1 if the site is among them.
    Unless `is_exact`, the matrices of the two updates are only nearly equal.
    `is_similar` says that the update is no repeat, but within a few percent. It has a `weight_ratio` too.
    `deviation_level` rises by 1 with each doubling of the two steps' relative distance, and is 0 if that is unknown.
    `is_overlapping` says that a sum of another round, and no multiple of this one, has an update of this sum's round,
    or a similar one. It is None before format 4.
    `repeated_matrices` has the indices of the matrices that repeat, at `weight_ratio`, in an update that does not.
    `unattenuated_counts` is `matrix_counts` without the attenuated changes. It is empty if there are none, and before
    format 6.
    """

    round: int
    group_index: int
    changed_count: int
    is_repeated: bool
    weight_ratio: float = 1.0
    contributor_count: int = 0
    was_contributor: bool = False
    is_verified: bool = True
    was_unmasked: bool = False
    matrix_counts: tuple[int, ...] = ()
    is_exact: bool = True
    is_similar: bool = False
    deviation_level: int = 0
    is_overlapping: bool | None = None
    repeated_matrices: tuple[int, ...] = ()
    unattenuated_counts: tuple[int, ...] = ()

    @property
    def is_repeated_or_similar(self) -> bool:
        return self.is_repeated or self.is_similar


def check_masking_members(members: MemberSet) -> None:
    if (group_size := len(members) // members.group_count) < MIN_SUM_UPDATE_COUNT:
        subject = "the study" if members.group_count == 1 else "with this max_group_size, the smallest group"
        raise LedgerError(
            f"secure_aggregation needs at least {MIN_SUM_UPDATE_COUNT} members in each group, because a sum of fewer "
            f"updates exposes them, and {subject} would have {group_size}"
        )
    for member in members:
        if not is_exchange_key(member.key):
            raise LedgerError(f"secure_aggregation needs a valid Ed25519 key, which {member.name!r} does not have")


def check_one_way_setting(was_secure: bool, is_secure: bool) -> None:
    if was_secure and not is_secure:
        raise LedgerError(
            "secure_aggregation cannot be turned off; to continue without it, found a successor study with "
            "`swarmledger genesis --continue-from SITE_DIR --allow-setting-changes`"
        )
