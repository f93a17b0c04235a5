"""In a large study, two members verify the signatures of a group's update headers on behalf of the other voters.

Otherwise each of n voters would verify n signatures. A voter skips those of a group only if two different members have
signed that they verified exactly these headers, so one faulty member cannot get an invalid signature committed, even if
it leads. It verifies every other group itself, so no round waits for an attestation. Catch-up, `verify` and `audit`
verify all signatures. spec/attestations.pml checks this rule.
"""

import collections
import hashlib
import itertools
from collections.abc import Iterable, Sequence

import msgspec

from swarmledger import tuning
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key, SignedRecord, Signer, verify_record
from swarmledger.ledger.state import StudyState

REQUIRED_ATTESTATION_COUNT = 2
# One more than required, so that a slow or failed attester does not make every voter verify its group.
_ATTESTER_COUNT = REQUIRED_ATTESTATION_COUNT + 1


class Attestation(SignedRecord, frozen=True):
    """The signer has verified the signature of each header in the list with the hash `digest`."""

    digest: bytes


def create_attestation(
    signer: Signer, state: StudyState, updates: Sequence[UpdateHeader], owner_weights: bytes
) -> Attestation | None:
    """Return None unless `signer` is one of the first owners of its group, and that group's `updates` are valid."""
    members = state.members
    if len(members) <= tuning.MAX_SMALL_STUDY_MEMBER_COUNT or signer.key not in members:
        return None
    group_index = members.get_group_index(signer.key)
    owner_keys = itertools.compress(members.get_group(group_index), owner_weights[group_index :: members.group_count])
    if signer.key not in itertools.islice(owner_keys, _ATTESTER_COUNT):
        return None
    headers = _group_headers(members, updates).get(group_index)
    if not headers or not all(verify_record(state.study_id, header) for header in headers):
        return None
    return signer.sign_record(Attestation(b"", b"", _hash_headers(headers)))


def select_attestations(attestations: Iterable[Attestation]) -> tuple[Attestation, ...]:
    """Return as many of each digest as a voter needs."""
    by_digest = _index_attestations(attestations)
    return tuple(item for items in by_digest.values() for item in [*items.values()][:REQUIRED_ATTESTATION_COUNT])


def find_attested_keys(
    state: StudyState, updates: Sequence[UpdateHeader], attestations: Sequence[Attestation]
) -> set[Key]:
    """Return the signers whose headers in `updates` need no verification."""
    by_digest = _index_attestations(item for item in attestations if item.signer in state.members)
    keys: set[Key] = set()
    for headers in _group_headers(state.members, updates).values() if by_digest else ():
        candidates = by_digest.get(_hash_headers(headers), {}).values()
        if sum(verify_record(state.study_id, item) for item in candidates) >= REQUIRED_ATTESTATION_COUNT:
            keys.update(header.signer for header in headers)
    return keys


def _index_attestations(attestations: Iterable[Attestation]) -> dict[bytes, dict[Key, Attestation]]:
    by_digest = collections.defaultdict[bytes, dict[Key, Attestation]](dict)
    for attestation in attestations:
        by_digest[attestation.digest][attestation.signer] = attestation
    return by_digest


def _group_headers(members: MemberSet, updates: Sequence[UpdateHeader]) -> dict[int, list[UpdateHeader]]:
    groups = collections.defaultdict(list)
    for update in updates:
        groups[members.get_group_index(update.signer)].append(update)
    return groups


def _hash_headers(headers: Sequence[UpdateHeader]) -> bytes:
    """The encoding need not be canonical: members that encode equal headers differently only verify more."""
    return hashlib.sha256(msgspec.msgpack.encode(headers)).digest()
