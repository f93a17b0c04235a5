"""One member's part in the leader's assignment of chunks to owners."""

from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import FULL_OWNER_WEIGHT
from swarmledger.merge.plan import MergePlan
from swarmledger.protocol.input_backups import has_input_backups


class Assignment:
    """Immutable. An owner sums a chunk of its group's updates; a combiner is the owner that adds the groups' sums."""

    def __init__(
        self, members: MemberSet, key: Key, chunk_count: int, weights: bytes, excluded: tuple[int, ...]
    ) -> None:
        self.plan_inputs = weights, excluded
        self._members = members
        self._key = key
        self._plan = plan = MergePlan(chunk_count, members.group_count, weights, excluded)
        self.owners = self.get_owners(members.get_group_index(key))
        """The owner of each chunk in the member's group. It is empty if the group has no owner."""
        self.owned_chunks = [index for index, owner in self.owners.items() if owner == key]
        self.has_full_share = bool(self.owned_chunks) and weights[members.indices[key]] == FULL_OWNER_WEIGHT
        combiners = {index: members.keys[plan.get_combiner(index)] for index in self.owned_chunks}
        self.combined_chunks = [index for index, combiner in combiners.items() if combiner == key]
        self.other_combiners = {index: combiner for index, combiner in combiners.items() if combiner != key}
        """The sources of the merged chunks that the member passes on to its group."""
        self.gather_sources = self.owners or {
            index: members.keys[plan.get_combiner(index)] for index in range(chunk_count if plan.active_groups else 0)
        }

    def list_input_backups(self, settings: StudySettings) -> dict[Key, list[int]]:
        """Return the chunks of each site's update that the member pulls in case that site fails as an owner."""
        members = self._members
        index = members.indices[self._key]
        excluded_count = sum((owner - index) % members.group_count == 0 for owner in self.plan_inputs[1])
        group_size = len(members) // members.group_count - excluded_count
        inherited = self._plan.list_inherited_chunks(index) if has_input_backups(settings, group_size) else {}
        return {members.keys[owner]: indices for owner, indices in inherited.items()}

    def get_owners(self, group_index: int, indices: list[int] | None = None) -> dict[int, Key]:
        """Return the owners in a group of the chunks at `indices`, or of all chunks."""
        owners, keys = self._plan.get_owners(group_index), self._members.keys
        return {index: keys[owners[index]] for index in (range(len(owners)) if indices is None else indices) if owners}
