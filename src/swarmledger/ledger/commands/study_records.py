"""What a consortium's ledger records about its studies, and the commands that change it (`studies.py`).

Every member reads these records, so they hold no model hash, and of the settings only the hash of `privacy.data_set`.
The rest is in each study's *draft*: its genesis with the invited members as founders. Only the invited members get the
draft, and its nonce blinds its hash.
"""

from swarmledger.ledger.encoding import Record
from swarmledger.ledger.members import Member, MemberSet
from swarmledger.ledger.signing import Key


class StudyRecord(Record, frozen=True):
    name: str
    draft_hash: bytes
    study_id: bytes = b""
    """The hash of the genesis, once the study is founded."""
    final_keys: tuple[Key, ...] = ()
    """The members of the study, once it has finished."""
    deletion_keys: tuple[Key, ...] = ()
    """The members that approve the deletion of its models."""
    is_deleted: bool = False
    decision_count: int = 0
    """The highest `StudyState.final_record_count` that a member has reported. A suspended peer must catch up to it."""
    data_set_hash: bytes = b""
    """That of `privacy.data_set`, if the study has a budget."""
    excluded_keys: tuple[Key, ...] = ()
    """The consenting keys whose sites the study itself has removed, as of its `exclusion_position`."""
    exclusion_position: tuple[int, int] = (0, 0)
    abandonment_keys: tuple[Key, ...] = ()
    """The participants that have asked to finish the study while it had no majority."""
    is_abandoned: bool = False
    """Whether all of them have. They are then the `final_keys`, and the study's own ledger has no finish."""
    returning_keys: tuple[Key, ...] = ()
    """The consortium's members that the finished study would admit, because their sites were its members."""

    def is_open_to(self, key: Key) -> bool:
        """Return whether the finish still permits the admission of `key`."""
        return not self.final_keys or (key in self.returning_keys and not self.is_deleted)

    def has_source(self, key: Key) -> bool:
        """Return False if the site of `key` would get no entry and no model into a new directory."""
        return not self.is_abandoned and key not in self.excluded_keys


class Consent(Record, frozen=True):
    """A site's approval of a proposal. `incarnations` has that of its data directory for each of the studies."""

    key: Key
    name: str
    address: str | None
    incarnations: tuple[bytes, ...]
    has_left: bool = False
    """Whether the consortium has removed the site since. A readmitted site consents again."""

    def create_member(self, study_index: int) -> Member:
        return Member(self.name, self.key, self.address, self.incarnations[study_index])


class Extension(Record, frozen=True):
    """The participants that approve the invitation of a further member."""

    key: Key
    approver_keys: tuple[Key, ...] = ()


class StudyProposal(Record, frozen=True):
    """One study, or the studies of a sweep. The first consent is the proposer's."""

    proposal_id: bytes
    studies: tuple[StudyRecord, ...]
    invited_keys: tuple[Key, ...]
    """Empty if every member is invited, including the later ones."""
    min_founder_count: int
    consents: tuple[Consent, ...] = ()
    declined_keys: tuple[Key, ...] = ()
    founder_count: int = 0
    """The first consents are the founders'. After the founding, `consents` only grows."""
    extensions: tuple[Extension, ...] = ()

    @property
    def is_finished(self) -> bool:
        return all(study.final_keys for study in self.studies)

    def is_open_to(self, key: Key) -> bool:
        return any(study.is_open_to(key) for study in self.studies)

    def is_invited(self, key: Key) -> bool:
        return not self.invited_keys or key in self.invited_keys

    def list_invited_members(self, members: MemberSet) -> list[Member]:
        invited_keys = set(self.invited_keys or members.keys)
        return [member for member in members if member.key in invited_keys]

    def count_required_consents(self, members: MemberSet) -> int:
        return max(len(self.list_invited_members(members)) // 2 + 1, self.min_founder_count)

    def is_decided(self, members: MemberSet) -> bool:
        """Return whether it has enough consents, and every other invited member has declined."""
        decided_keys = {*(consent.key for consent in self.consents), *self.declined_keys}
        is_complete = all(member.key in decided_keys for member in self.list_invited_members(members))
        return is_complete and len(self.consents) >= self.count_required_consents(members)

    def is_founder(self, key: Key) -> bool:
        return any(consent.key == key for consent in self.consents[: self.founder_count])

    def list_participant_keys(self) -> list[Key]:
        """Omit the sites that have left the consortium, or each of the unfinished studies."""
        excluded_keys = {key for study in self.studies for key in study.excluded_keys}
        for study in self.studies:
            if not study.final_keys:
                excluded_keys.intersection_update(study.excluded_keys)
        return [item.key for item in self.consents if not item.has_left and item.key not in excluded_keys]

    def list_missing_abandonment_keys(self, study: StudyRecord) -> list[Key]:
        ignored_keys = {*study.excluded_keys, *study.abandonment_keys}
        return [key for key in self.list_participant_keys() if key not in ignored_keys]

    def find_consent(self, key: Key) -> Consent | None:
        return next((consent for consent in self.consents if consent.key == key and not consent.has_left), None)


class DataSetClaim(Record, frozen=True):
    """The data set whose privacy budget a study spends, and the study whose spending it inherits."""

    data_set_hash: bytes = b""
    predecessor_id: bytes = b""


class ProposeStudies(Record, frozen=True, tag=20):
    """It includes the proposer's consent."""

    names: tuple[str, ...]
    draft_hashes: tuple[bytes, ...]
    invited_keys: tuple[Key, ...]
    min_founder_count: int
    incarnations: tuple[bytes, ...]
    data_set_claims: tuple[DataSetClaim, ...] = ()
    """One for each study, or none if no study has a budget."""


class ApproveStudies(Record, frozen=True, tag=21):
    proposal_id: bytes
    incarnations: tuple[bytes, ...]


class DeclineStudies(Record, frozen=True, tag=22):
    """Withdraws the signer's consent before the founding. From the proposer, it ends the proposal."""

    proposal_id: bytes


class FoundStudies(Record, frozen=True, tag=23):
    """`study_ids` are the hashes of the geneses that follow from the consents with the hash `consents_hash`."""

    proposal_id: bytes
    consents_hash: bytes
    study_ids: tuple[bytes, ...]


class RecordFinish(Record, frozen=True, tag=24):
    study_id: bytes
    final_keys: tuple[Key, ...]
    decision_count: int = 0
    returning_keys: tuple[Key, ...] = ()


class SetDeletionApproval(Record, frozen=True, tag=25):
    study_id: bytes
    is_approved: bool


class SetExtensionApproval(Record, frozen=True, tag=26):
    proposal_id: bytes
    key: Key
    is_approved: bool


class RecordExclusions(Record, frozen=True, tag=27):
    """What the study's ledger shows at `position`. See `StudyRecord.excluded_keys`."""

    study_id: bytes
    position: tuple[int, int]
    keys: tuple[Key, ...]


class SetAbandonmentApproval(Record, frozen=True, tag=28):
    study_id: bytes
    is_approved: bool


class RenewConsent(Record, frozen=True, tag=29):
    """Names the signer's new data directories before the founding, when none of them can have voted."""

    proposal_id: bytes
    incarnations: tuple[bytes, ...]


StudyOperation = (
    ProposeStudies
    | ApproveStudies
    | DeclineStudies
    | FoundStudies
    | RecordFinish
    | SetDeletionApproval
    | SetExtensionApproval
    | RecordExclusions
    | SetAbandonmentApproval
    | RenewConsent
)
