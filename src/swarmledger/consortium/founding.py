"""From a study's draft to its genesis. Every site computes the same one from the recorded consents."""

import hashlib
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmledger.documents import decode_json
from swarmledger.ledger.code import remove_signature
from swarmledger.ledger.commands.study_records import Consent, DataSetClaim
from swarmledger.ledger.encoding import LedgerError, encode_value, hash_value
from swarmledger.ledger.genesis import Genesis, check_genesis, parse_genesis
from swarmledger.ledger.state import create_initial_state


class Draft(NamedTuple):
    """`template` is the genesis that the study would have if every invited member founded it."""

    content: bytes
    template: Genesis

    @property
    def name(self) -> str:
        return self.template.settings.name

    def compute_hash(self) -> bytes:
        return hashlib.sha256(self.content).digest()

    def compute_min_updates(self) -> int:
        return _compute_min_updates(self.template)


def parse_draft(content: bytes, consortium_id: bytes) -> Draft:
    template = parse_genesis(decode_json(content.decode(errors="replace")))
    if template.is_consortium or template.origin is None or template.origin.consortium_id != consortium_id:
        raise LedgerError(f"the draft of {template.settings.name!r} is not for the consortium {consortium_id.hex()}")
    create_initial_state(template)
    return Draft(content, template)


def list_data_set_claims(drafts: Sequence[Draft], accounts_study_id: bytes = b"") -> tuple[DataSetClaim, ...]:
    """Return none if no study has a privacy budget.

    The drafts have the privacy accounts of the study `accounts_study_id`, which is by default their predecessor.
    """
    claims = []
    for template in (draft.template for draft in drafts):
        budget, predecessor_id = (
            template.settings.privacy,
            accounts_study_id or (template.predecessor.study_id if template.predecessor else b""),
        )
        claims.append(DataSetClaim(hash_value(budget.data_set), predecessor_id) if budget else DataSetClaim())
    return tuple(claims) if any(claim.data_set_hash for claim in claims) else ()


def is_same_request(first: Draft, second: Draft) -> bool:
    """Return whether two drafts differ only in what a repetition of `study create` changes, also after an upgrade."""
    first_value, second_value = (
        encode_value(
            replace(
                item,
                format_version=0,
                created_at_milliseconds=0,
                settings=remove_signature(item.settings),
                founders=(),
                origin=None,
            )
        )
        for item in (first.template, second.template)
    )
    return first_value == second_value


def create_study_genesis(draft: Draft, founders: Sequence[Consent], study_index: int) -> Genesis:
    """Raise LedgerError if the settings do not permit these founders."""
    template, settings = draft.template, draft.template.settings
    members = tuple(consent.create_member(study_index) for consent in founders)
    if len(members) > 1 and not any(member.address for member in members):
        raise LedgerError("no founder has an address, so the founders could not reach each other")
    if settings.min_first_updates is not None:
        settings = replace(settings, min_first_updates=len(members))
    # The default follows the member count, and the sites have consented to that of all the invited.
    if _compute_min_updates(replace(template, founders=members)) < (min_updates := draft.compute_min_updates()):
        settings = replace(settings, min_updates=min_updates)
    genesis = replace(template, settings=settings, founders=members)
    check_genesis(genesis)
    return genesis


def _compute_min_updates(genesis: Genesis) -> int:
    """Return the value after the first merge."""
    return create_initial_state(
        replace(genesis, settings=replace(genesis.settings, min_first_updates=None))
    ).min_updates
