"""A study's training code: the hash that sites approve and updates declare, and the signature of its author."""

import contextlib

from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.governance import Change, SetSettings
from swarmledger.ledger.settings import StudyCode, StudySettings, update_settings
from swarmledger.ledger.signing import Key, Signer, verify_value

_PREFIX_BYTES = 8
_SIGNATURE_TYPE = "code"


def compute_code_hash(code: StudyCode) -> bytes:
    """The hash covers the archive and the command, because another command runs another program."""
    return hash_value(("code", code.archive_hash, code.command))


def find_code_hash(settings: StudySettings) -> str | None:
    return None if settings.code is None else compute_code_hash(settings.code).hex()


def compute_code_hash_prefix(settings: StudySettings) -> bytes:
    """Return the `code_hash_prefix` of every update in a round with `settings`."""
    return b"" if settings.code is None else compute_code_hash(settings.code)[:_PREFIX_BYTES]


def get_signature_scope(genesis: Genesis, study_id: bytes) -> bytes:
    """A consortium's study has no ID until it is founded, so its consortium's ID and its name identify it."""
    return genesis.origin.consortium_id if genesis.origin else study_id


def sign_code(code: StudyCode, private_key: bytes, scope: bytes, study_name: str) -> StudyCode:
    signer = Signer(private_key, scope)
    signature = signer.sign_value(_SIGNATURE_TYPE, (study_name, compute_code_hash(code)))
    return replace(code, author=signer.key.hex(), signature=signature.hex())


def find_author(code: StudyCode, scope: bytes, study_name: str) -> Key | None:
    """Return the key that has signed exactly this archive and command for this study, or None."""
    if code.author is None or code.signature is None:
        return None
    key, value = bytes.fromhex(code.author), (study_name, compute_code_hash(code))
    return key if verify_value(scope, _SIGNATURE_TYPE, value, key, bytes.fromhex(code.signature)) else None


def remove_signature(settings: StudySettings) -> StudySettings:
    """Return `settings` without the parts that differ when two sites supply the same code."""
    return replace(settings, code=settings.code and replace(settings.code, author=None, signature=None))


def find_proposed_code(settings: StudySettings, change: Change) -> StudyCode | None:
    """Return the code after `change`, if `change` is valid and sets a part of it."""
    if isinstance(change, SetSettings) and any(key.partition(".")[0] == "code" for key in change.values):
        with contextlib.suppress(LedgerError):
            return update_settings(settings, change.values).code
    return None
