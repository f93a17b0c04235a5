"""The rules by which a consortium proposes, founds and deletes its studies.

| Command | Takes effect if |
|---|---|
| `ProposeStudies` | No study has one of its names, its data sets are free, and the signer is invited |
| `ApproveStudies` | The signer is invited and has no consent yet |
| `RenewConsent` | The signer has consented, and the studies are not founded |
| `DeclineStudies` | The signer is invited, and is no participant of founded studies |
| `FoundStudies` | Its consents are the current ones: a majority of the invited, and at least `min_founder_count` |
| `RecordFinish` | The signer has consented to the study. Its keys replace those of a report that is not later. |
| `SetDeletionApproval` | The signer is a member of the finished study. `count_required_deletions` delete it. |
| `SetExtensionApproval` | The signer takes part in founded studies. A majority of such sites invites the member. |
| `RecordExclusions` | The signer has consented. A later position replaces the keys, and an equal one adds to them. |
| `SetAbandonmentApproval` | The signer takes part in the unfinished study. All such sites abandon it. |
"""

import unicodedata
from collections.abc import Callable, Iterable, Iterator, Sequence

from msgspec.structs import replace

from swarmledger.ledger.commands.study_records import (
    ApproveStudies,
    Consent,
    DataSetClaim,
    DeclineStudies,
    Extension,
    FoundStudies,
    ProposeStudies,
    RecordExclusions,
    RecordFinish,
    RenewConsent,
    SetAbandonmentApproval,
    SetDeletionApproval,
    SetExtensionApproval,
    StudyOperation,
    StudyProposal,
    StudyRecord,
)
from swarmledger.ledger.encoding import HASH_SIZE, LedgerError, hash_value
from swarmledger.ledger.formats.rules import FormatRules
from swarmledger.ledger.governance import Proposal, ReplaceMember
from swarmledger.ledger.members import INCARNATION_SIZE, Member, MemberSet
from swarmledger.ledger.names import fold_case, is_normalized
from swarmledger.ledger.signing import Key

Catalog = tuple[StudyProposal, ...]
_FoundedStudyOperation = RecordFinish | SetDeletionApproval | RecordExclusions | SetAbandonmentApproval

MAX_SWEEP_STUDY_COUNT = 100
_MAX_NAME_BYTES = 200
_MAX_PARTICIPATION_COUNT = 200_000
"""The limit of studies times members. Each pair takes up to 200 bytes of a checkpoint, which must fit into a frame."""


def check_study_name(name: str) -> None:
    """The name is that of a directory at each site."""
    is_printable = not any(unicodedata.category(character) in ("Cc", "Cs", "Zl", "Zp") for character in name)
    is_file_name = is_printable and not name.startswith(".") and not set(name) & set("/\\")
    if not (is_file_name and 0 < len(name.encode()) <= _MAX_NAME_BYTES and is_normalized(name)):
        raise LedgerError(
            f"invalid study name {name!r}: it names a directory, so it needs 1 to {_MAX_NAME_BYTES} bytes in Unicode "
            "NFC form, without slashes, control characters, surrounding spaces or a leading dot"
        )


def check_operation_format(rules: FormatRules, operation: StudyOperation) -> None:
    is_study_record = isinstance(operation, RecordExclusions | SetAbandonmentApproval)
    if (is_study_record and not rules.records_study_endings) or (
        isinstance(operation, RenewConsent) and not rules.renews_consents
    ):
        raise LedgerError(f"the ledger's format has no command {type(operation).__name__}")


def check_study_operation(operation: StudyOperation) -> None:
    if isinstance(operation, ProposeStudies):
        names = operation.names
        if not 0 < len(names) <= MAX_SWEEP_STUDY_COUNT:
            raise LedgerError(f"a proposal has {len(names)} studies; expected 1 to {MAX_SWEEP_STUDY_COUNT}")
        if not len(names) == len(operation.draft_hashes) == len(operation.incarnations):
            raise LedgerError("a proposal needs one draft hash and one incarnation for each study")
        if len(operation.data_set_claims) not in (0, len(names)):
            raise LedgerError("a proposal needs one data set claim for each study, or none")
        if len(set(map(fold_case, names))) < len(names):
            raise LedgerError(f"two of the studies {', '.join(names)} have the same name")
        for name in names:
            check_study_name(name)
    if isinstance(operation, ProposeStudies | ApproveStudies | RenewConsent):
        if any(len(incarnation) != INCARNATION_SIZE for incarnation in operation.incarnations):
            raise LedgerError(f"a consent has an incarnation that is not {INCARNATION_SIZE} bytes long")
    if isinstance(operation, FoundStudies) and any(len(item) != HASH_SIZE for item in operation.study_ids):
        raise LedgerError(f"a founding has a study ID that is not {HASH_SIZE} bytes long")


def compute_creation_id(draft_hashes: Sequence[bytes]) -> bytes:
    return hash_value(("create_studies", draft_hashes))


def compute_deletion_id(study: StudyRecord) -> bytes:
    return hash_value(("delete_study", study.study_id))


def compute_abandonment_id(study: StudyRecord) -> bytes:
    return hash_value(("abandon_study", study.study_id))


def iterate_studies(catalog: Catalog) -> Iterator[tuple[StudyProposal, int, StudyRecord]]:
    """Yield each study with its proposal and its index in that."""
    return ((proposal, index, study) for proposal in catalog for index, study in enumerate(proposal.studies))


def find_proposal(catalog: Catalog, proposal_id: bytes) -> StudyProposal | None:
    return next((proposal for proposal in catalog if proposal.proposal_id == proposal_id), None)


def find_creation_conflict(
    catalog: Catalog, members: MemberSet, names: Sequence[str], fold: Callable[[str], str] = str.casefold
) -> str | None:
    """Return why no studies with `names` can be proposed. Some file systems ignore the case of a name."""
    existing_names = {fold(study.name): study.name for _, _, study in iterate_studies(catalog)}
    if name := next(filter(None, (existing_names.get(fold(name)) for name in names)), None):
        return f"the consortium already has a study named {name!r}; choose another name in study.toml"
    if len(existing_names) + len(names) > (max_count := _MAX_PARTICIPATION_COUNT // len(members)):
        return f"the consortium has {len(existing_names)} studies; with {len(members)} members the limit is {max_count}"
    return None


def find_data_set_conflict(catalog: Catalog, claims: Sequence[DataSetClaim]) -> str | None:
    """The studies of one data set form a chain of successors, so that one account covers all of a site's spending."""
    last_studies = {study.data_set_hash: study for _, _, study in iterate_studies(catalog)}
    claims = [claim for claim in claims if claim.data_set_hash]
    if len({claim.data_set_hash for claim in claims}) < len(claims):
        return "the studies of a sweep would each spend the whole budget of one privacy.data_set; propose one study"
    for claim in claims:
        study = last_studies.get(claim.data_set_hash)
        if study is not None and not (study.study_id and study.study_id == claim.predecessor_id):
            return (
                f"the study {study.name!r} holds the budget of this privacy.data_set; finish it and repeat this at "
                "one of its members, or set another privacy.data_set if no site uses a record in both studies"
            )
    return None


def list_deletion_voters(study: StudyRecord, members: MemberSet) -> list[Member]:
    return [members.get_member(key) for key in study.final_keys if key in members]


def count_required_deletions(study: StudyRecord, members: MemberSet) -> int:
    """A majority of the study's members must approve, or all of them that remain in the consortium."""
    return min(len(study.final_keys) // 2 + 1, len(list_deletion_voters(study, members)))


def apply_study_operation(
    catalog: Catalog, members: MemberSet, signer: Member, operation: StudyOperation, rules: FormatRules
) -> Catalog:
    """`signer` has the site's current address."""
    if not isinstance(operation, ProposeStudies):
        return tuple(filter(None, (_apply_to_proposal(item, members, signer, operation, rules) for item in catalog)))
    claims = operation.data_set_claims or [DataSetClaim()] * len(operation.names)
    fields = zip(operation.names, operation.draft_hashes, claims, strict=True)
    proposal = StudyProposal(
        compute_creation_id(operation.draft_hashes),
        tuple(StudyRecord(name, draft_hash, data_set_hash=claim.data_set_hash) for name, draft_hash, claim in fields),
        operation.invited_keys,
        operation.min_founder_count,
        (Consent(signer.key, signer.name, signer.address, operation.incarnations),),
    )
    is_valid = proposal.is_invited(signer.key) and not find_proposal(catalog, proposal.proposal_id)
    fold = fold_case if rules.has_fixed_case_folding else str.casefold
    conflict = find_creation_conflict(catalog, members, operation.names, fold) or find_data_set_conflict(
        catalog, claims
    )
    return (*catalog, proposal) if is_valid and not conflict else catalog


def follow_members(catalog: Catalog, members: MemberSet, applied: Iterable[Proposal]) -> Catalog:
    """Adapt `catalog` to the `members` after an entry. A replacement inherits the invitations, but no consent."""
    replacements = [item.change for item in applied if isinstance(item.change, ReplaceMember)]
    proposals = []
    for proposal in catalog:
        invited_keys = list(proposal.invited_keys)
        for change in replacements:
            if change.key in invited_keys and change.member.key not in invited_keys:
                invited_keys.append(change.member.key)
        consents = [item if item.key in members else replace(item, has_left=True) for item in proposal.consents]
        if proposal.founder_count or not consents[0].has_left:
            remaining = (item for item in consents if proposal.founder_count or not item.has_left)
            studies = tuple(_end_approvals(study, members) for study in proposal.studies)
            proposal = replace(proposal, studies=studies, invited_keys=tuple(invited_keys), consents=tuple(remaining))
            proposals.append(replace(proposal, extensions=tuple(_prune_extensions(proposal, members))))
    return tuple(proposals)


def _apply_to_proposal(
    proposal: StudyProposal, members: MemberSet, signer: Member, operation: StudyOperation, rules: FormatRules
) -> StudyProposal | None:
    """Return None if the proposal ends."""
    key = signer.key
    if isinstance(operation, _FoundedStudyOperation):
        if not (proposal.founder_count and any(item.study_id == operation.study_id for item in proposal.studies)):
            return proposal
        studies = (_apply_to_study(proposal, study, members, key, operation, rules) for study in proposal.studies)
        proposal = replace(proposal, studies=tuple(studies))
        if isinstance(operation, RecordExclusions):
            return replace(proposal, extensions=tuple(_prune_extensions(proposal, members)))
        return proposal
    if isinstance(operation, ProposeStudies) or operation.proposal_id != proposal.proposal_id:
        return proposal
    consent, declined_keys = proposal.find_consent(key), tuple(item for item in proposal.declined_keys if item != key)
    match operation:
        case ApproveStudies(_, incarnations) if proposal.is_invited(key) and consent is None:
            if len(incarnations) == len(proposal.studies):
                consents = (*proposal.consents, Consent(key, signer.name, signer.address, incarnations))
                return replace(proposal, consents=consents, declined_keys=declined_keys)
        case RenewConsent(_, incarnations) if consent and not proposal.founder_count:
            if len(incarnations) == len(proposal.studies):
                renewed = replace(consent, incarnations=incarnations)
                consents = tuple(renewed if item is consent else item for item in proposal.consents)
                return replace(proposal, consents=consents)
        case DeclineStudies() if proposal.is_invited(key) and not (consent and proposal.founder_count):
            if consent is proposal.consents[0]:
                return None
            consents = tuple(item for item in proposal.consents if item is not consent)
            return replace(proposal, consents=consents, declined_keys=(*declined_keys, key))
        case FoundStudies(_, consents_hash, study_ids) if consent and not proposal.founder_count:
            is_current = consents_hash == hash_value(proposal.consents) and len(study_ids) == len(proposal.studies)
            if is_current and len(proposal.consents) >= proposal.count_required_consents(members):
                studies = (replace(item, study_id=study_ids[index]) for index, item in enumerate(proposal.studies))
                return replace(proposal, studies=tuple(studies), founder_count=len(proposal.consents))
        case SetExtensionApproval(_, invitee_key, is_approved) if proposal.founder_count:
            is_participant = key in proposal.list_participant_keys()
            if is_participant and invitee_key in members and not proposal.is_invited(invitee_key):
                return _set_extension_approval(proposal, key, invitee_key, is_approved)
    return proposal


def _set_extension_approval(proposal: StudyProposal, key: Key, invitee_key: Key, is_approved: bool) -> StudyProposal:
    extensions = {item.key: item.approver_keys for item in proposal.extensions}
    other_keys = tuple(item for item in extensions.get(invitee_key, ()) if item != key)
    extensions[invitee_key] = approver_keys = (*other_keys, key) if is_approved else other_keys
    is_invited = is_approved and 2 * len(approver_keys) > len(proposal.list_participant_keys())
    return replace(
        proposal,
        invited_keys=(*proposal.invited_keys, invitee_key) if is_invited else proposal.invited_keys,
        extensions=tuple(Extension(*item) for item in extensions.items() if item[1]),
    )


def _prune_extensions(proposal: StudyProposal, members: MemberSet) -> Iterator[Extension]:
    """A departure must not complete an invitation, so it ends one that the remaining approvals would pass."""
    participant_keys = set(proposal.list_participant_keys())
    for item in proposal.extensions:
        approver_keys = tuple(key for key in item.approver_keys if key in participant_keys)
        is_pending = 0 < 2 * len(approver_keys) <= len(participant_keys)
        if item.key in members and (is_pending or proposal.is_invited(item.key)):
            yield Extension(item.key, approver_keys)


def _apply_to_study(
    proposal: StudyProposal,
    study: StudyRecord,
    members: MemberSet,
    key: Key,
    operation: _FoundedStudyOperation,
    rules: FormatRules,
) -> StudyRecord:
    if study.study_id != operation.study_id or study.is_deleted:
        return study
    if not isinstance(operation, SetDeletionApproval) and study.is_abandoned:
        return study
    if isinstance(operation, RecordExclusions):
        return _record_exclusions(proposal, study, operation) if proposal.find_consent(key) else study
    if isinstance(operation, SetAbandonmentApproval):
        return _set_abandonment_approval(proposal, study, key, operation.is_approved)
    if isinstance(operation, RecordFinish):
        return record_finish(study, operation, rules) if proposal.find_consent(key) else study
    if key not in study.final_keys:
        return study
    other_keys = tuple(item for item in study.deletion_keys if item != key)
    deletion_keys = (*other_keys, key) if operation.is_approved else other_keys
    is_deleted = operation.is_approved and len(deletion_keys) >= count_required_deletions(study, members)
    return replace(study, deletion_keys=deletion_keys, is_deleted=is_deleted)


def _record_exclusions(proposal: StudyProposal, study: StudyRecord, operation: RecordExclusions) -> StudyRecord:
    """Two members at one position differ only if one of them lacks the consent of a removed site's next key."""
    if operation.position < study.exclusion_position:
        return study
    keys = {*operation.keys, *(study.excluded_keys if operation.position == study.exclusion_position else ())}
    excluded_keys = tuple(dict.fromkeys(consent.key for consent in proposal.consents if consent.key in keys))
    return replace(study, excluded_keys=excluded_keys, exclusion_position=operation.position)


def _set_abandonment_approval(proposal: StudyProposal, study: StudyRecord, key: Key, is_approved: bool) -> StudyRecord:
    """Only an approval completes an abandonment, and never a departure."""
    participant_keys = [item for item in proposal.list_participant_keys() if item not in study.excluded_keys]
    if study.final_keys:
        return study
    approver_keys = {*study.abandonment_keys, key} if is_approved else set(study.abandonment_keys) - {key}
    study = replace(study, abandonment_keys=tuple(item for item in participant_keys if item in approver_keys))
    if key in study.abandonment_keys and not proposal.list_missing_abandonment_keys(study):
        return replace(study, final_keys=study.abandonment_keys, abandonment_keys=(), is_abandoned=True)
    return study


def record_finish(study: StudyRecord, operation: RecordFinish, rules: FormatRules) -> StudyRecord:
    """A change of the study's members ends a pending deletion, which it must not complete."""
    if rules.replaces_final_keys and operation.decision_count >= study.decision_count:
        deletion_keys = study.deletion_keys if operation.final_keys == study.final_keys else ()
        study = replace(
            study, final_keys=operation.final_keys, returning_keys=operation.returning_keys, deletion_keys=deletion_keys
        )
    decision_count = max(study.decision_count, operation.decision_count)
    return replace(study, final_keys=study.final_keys or operation.final_keys, decision_count=decision_count)


def _end_approvals(study: StudyRecord, members: MemberSet) -> StudyRecord:
    """A departure must not complete a deletion, so it ends the proposal if the leaver approves or it would pass."""
    study = replace(study, abandonment_keys=tuple(key for key in study.abandonment_keys if key in members))
    has_leaver = any(key not in members for key in study.deletion_keys)
    is_ended = has_leaver or len(study.deletion_keys) >= count_required_deletions(study, members)
    return replace(study, deletion_keys=()) if is_ended and not study.is_deleted else study
