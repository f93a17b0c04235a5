"""Entry 0: the settings, the founders, the tensor schema and the initial model. Its hash is the study ID."""

import collections
import contextlib
from collections.abc import Sequence
from typing import Annotated, Any, TypeVar

import msgspec

from swarmledger.documents import DocumentError, convert_document
from swarmledger.ledger.commands.privacy_records import NoisySteps, PrivacyAccount, PrivacyAccounts
from swarmledger.ledger.encoding import HASH_SIZE, LedgerError, Record, check_format_version
from swarmledger.ledger.formats.format_1 import SETTING_NAMES
from swarmledger.ledger.formats.rules import FormatRules, get_format_rules
from swarmledger.ledger.members import INCARNATION_SIZE, Member, check_member
from swarmledger.ledger.settings import StudySettings, parse_settings
from swarmledger.ledger.signing import KEY_SIZE
from swarmledger.ledger.tensor_catalog import EMPTY_CATALOG, FIRST_CATALOG_FORMAT_VERSION, TensorCatalog

MEMBER_RECORD_VERSION = 1
# The end of the year 9999, which is the last that `datetime` can format.
_MAX_TIME_MILLISECONDS = 253_402_300_799_999
# A release refuses unknown keys, so genesis.json has a later setting only if it is set, which needs a later format.
_FORMAT_5_SETTING_NAMES = StudySettings.__struct_fields__[: StudySettings.__struct_fields__.index("privacy") + 1]

TensorDescription = tuple[str, str, tuple[int, ...]]
"""Name, safetensors dtype and shape."""


class Predecessor(Record, frozen=True):
    """The round of an earlier study from which this study continues."""

    study_id: bytes
    round: int
    entry_hash: bytes


class StudyOrigin(Record, frozen=True):
    """The consortium of a study. The random `nonce` makes each study ID unique, and blinds the hash of the draft."""

    consortium_id: bytes
    nonce: bytes


class Genesis(Record, frozen=True):
    format_version: int
    created_at_milliseconds: int
    settings: StudySettings
    founders: tuple[Member, ...]
    tensors: tuple[TensorDescription, ...]
    model_hash: bytes
    manifest_hash: bytes
    predecessor: Predecessor | None = None
    tensor_catalog: TensorCatalog = EMPTY_CATALOG
    is_consortium: bool = False
    """Such a ledger records members and studies. It stays paused, and its model is a placeholder."""
    origin: StudyOrigin | None = None
    privacy_accounts: PrivacyAccounts = ()
    """The final ones of the predecessor."""

    @property
    def rules(self) -> FormatRules:
        return get_format_rules(self.format_version)

    def get_encoded_fields(self) -> Sequence[object]:
        """The settings are a map in field order. Format 2 omits those that are None or False."""
        table = _format_settings(self)
        fields = list(super().get_encoded_fields())
        if not self.rules.has_optional_settings:
            fields = [*fields, None] if self.predecessor is None else fields
        else:
            table = {name: value for name, value in table.items() if value is not None and value is not False}
        fields[self.__struct_fields__.index("settings")] = msgspec.Raw(msgspec.msgpack.encode(table))
        return fields


class _VersionedDocument(msgspec.Struct):
    format_version: int


class _MemberDocument(_VersionedDocument):
    name: str
    key: str
    address: str | None
    incarnation: str


class _PredecessorDocument(msgspec.Struct):
    study_id: str
    round: int
    entry_hash: str


class _OriginDocument(msgspec.Struct):
    consortium_id: str
    nonce: str


class _AccountDocument(msgspec.Struct):
    member_name: str
    keys: Annotated[list[str], msgspec.Meta(min_length=1)]
    epsilon: Annotated[float, msgspec.Meta(ge=0)]
    totals: tuple[NoisySteps, ...]
    other_names: tuple[tuple[str, str], ...] = ()


class _GenesisDocument(_VersionedDocument):
    founders: list[_MemberDocument]
    created_at_milliseconds: Annotated[int, msgspec.Meta(ge=0, le=_MAX_TIME_MILLISECONDS)]
    settings: dict[str, Any]
    tensors: tuple[TensorDescription, ...]
    model_hash: str
    manifest_hash: str
    predecessor: _PredecessorDocument | None
    tensor_catalog: TensorCatalog = EMPTY_CATALOG
    is_consortium: bool = False
    origin: _OriginDocument | None = None
    privacy_accounts: tuple[_AccountDocument, ...] = ()


DocumentT = TypeVar("DocumentT", bound=_VersionedDocument)


def check_genesis(genesis: Genesis) -> None:
    check_format_version("the genesis", genesis.format_version)
    if parse_settings(_format_settings(genesis), genesis.format_version) != genesis.settings:
        raise LedgerError(f"the genesis has settings that its format version {genesis.format_version} lacks")
    if genesis.format_version < FIRST_CATALOG_FORMAT_VERSION and genesis.tensor_catalog != EMPTY_CATALOG:
        raise LedgerError(f"the genesis has a tensor_catalog, which its format version {genesis.format_version} lacks")
    if (genesis.is_consortium or genesis.origin) and not genesis.rules.has_commands:
        raise LedgerError(f"the genesis has a consortium, which its format version {genesis.format_version} lacks")
    if not genesis.founders:
        raise LedgerError("a study needs at least one founder")
    for founder in genesis.founders:
        check_member(founder)
    for field in ("name", "key", "address"):
        names_by_value = collections.defaultdict(list)
        for founder in genesis.founders:
            names_by_value[getattr(founder, field)].append(founder.name)
        for value, names in names_by_value.items():
            if value is not None and len(names) > 1:
                raise LedgerError(f"duplicate {field}: the founders {names[0]!r} and {names[1]!r} have the same one")


def format_member(member: Member) -> dict[str, Any]:
    """Return the content of member.json."""
    return {
        "format_version": MEMBER_RECORD_VERSION,
        "name": member.name,
        "key": member.key.hex(),
        "address": member.address,
        "incarnation": member.incarnation.hex(),
    }


def parse_member(document: Any) -> Member:
    return _create_member(_convert_record("member record", document, _MemberDocument))


def format_genesis(genesis: Genesis) -> dict[str, Any]:
    """Return the content of genesis.json."""
    has_catalog, origin = genesis.tensor_catalog != EMPTY_CATALOG, genesis.origin
    accounts = list(map(_format_account, genesis.privacy_accounts))
    return {
        "format_version": genesis.format_version,
        "created_at_milliseconds": genesis.created_at_milliseconds,
        "settings": _format_settings(genesis),
        "founders": [format_member(founder) for founder in genesis.founders],
        "model_hash": genesis.model_hash.hex(),
        "manifest_hash": genesis.manifest_hash.hex(),
        "predecessor": _format_predecessor(genesis.predecessor),
        **({"is_consortium": True} if genesis.is_consortium else {}),
        **({"origin": {"consortium_id": origin.consortium_id.hex(), "nonce": origin.nonce.hex()}} if origin else {}),
        **({"privacy_accounts": accounts} if accounts else {}),
        "tensors": genesis.tensors,
        **({"tensor_catalog": msgspec.to_builtins(genesis.tensor_catalog)} if has_catalog else {}),
    }


def parse_genesis(document: Any) -> Genesis:
    fields = _convert_record("genesis", document, _GenesisDocument)
    predecessor = fields.predecessor
    genesis = Genesis(
        format_version=fields.format_version,
        created_at_milliseconds=fields.created_at_milliseconds,
        settings=parse_settings(fields.settings, fields.format_version),
        founders=tuple(map(_create_member, fields.founders)),
        tensors=fields.tensors,
        model_hash=_parse_hex("model_hash", fields.model_hash),
        manifest_hash=_parse_hex("manifest_hash", fields.manifest_hash),
        predecessor=None if predecessor is None else _create_predecessor(predecessor),
        tensor_catalog=fields.tensor_catalog,
        is_consortium=fields.is_consortium,
        origin=None if fields.origin is None else _create_origin(fields.origin),
        privacy_accounts=tuple(map(_create_account, fields.privacy_accounts)),
    )
    check_genesis(genesis)
    return genesis


def _format_settings(genesis: Genesis) -> dict[str, Any]:
    table: dict[str, Any] = msgspec.to_builtins(genesis.settings, order="deterministic")
    if not genesis.rules.has_optional_settings:
        return {name: table[name] for name in SETTING_NAMES}
    return {
        name: value
        for name, value in table.items()
        if name in _FORMAT_5_SETTING_NAMES or (value is not None and value is not False)
    }


def _format_predecessor(predecessor: Predecessor | None) -> dict[str, Any] | None:
    if predecessor is None:
        return None
    return {
        "study_id": predecessor.study_id.hex(),
        "round": predecessor.round,
        "entry_hash": predecessor.entry_hash.hex(),
    }


def _create_predecessor(fields: _PredecessorDocument) -> Predecessor:
    study_id = _parse_hex("predecessor.study_id", fields.study_id)
    return Predecessor(study_id, fields.round, _parse_hex("predecessor.entry_hash", fields.entry_hash))


def _format_account(account: PrivacyAccount) -> Any:
    keys = [key.hex() for key in account.keys]
    names = tuple((name, key.hex()) for name, key in account.other_names)
    return msgspec.to_builtins(_AccountDocument(account.member_name, keys, account.epsilon, account.totals, names))


def _create_account(fields: _AccountDocument) -> PrivacyAccount:
    keys = tuple(_parse_hex(f"a key of the account {fields.member_name!r}", key, KEY_SIZE) for key in fields.keys)
    names = tuple((name, _parse_hex(f"the key of {name!r}", key, KEY_SIZE)) for name, key in fields.other_names)
    return PrivacyAccount(fields.member_name, keys, fields.epsilon, fields.totals, other_names=names)


def _create_origin(fields: _OriginDocument) -> StudyOrigin:
    return StudyOrigin(
        _parse_hex("origin.consortium_id", fields.consortium_id), _parse_hex("origin.nonce", fields.nonce)
    )


def _create_member(fields: _MemberDocument) -> Member:
    key = _parse_hex(f"the key of {fields.name!r}", fields.key, KEY_SIZE)
    incarnation = _parse_hex(f"the incarnation of {fields.name!r}", fields.incarnation, INCARNATION_SIZE)
    member = Member(fields.name, key, fields.address, incarnation)
    check_member(member)
    return member


def _convert_record(subject: str, document: Any, schema: type[DocumentT]) -> DocumentT:
    """The version is checked first, because another version may have other keys."""
    try:
        check_format_version(f"the {subject}", convert_document(document, _VersionedDocument).format_version)
        return convert_document(document, schema)
    except DocumentError as error:
        raise LedgerError(f"invalid {subject}: {error}") from None


def _parse_hex(subject: str, text: str, byte_count: int = HASH_SIZE) -> bytes:
    with contextlib.suppress(ValueError):
        if len(value := bytes.fromhex(text)) == byte_count:
            return value
    raise LedgerError(f"{subject} must be {2 * byte_count} hexadecimal digits, got {text!r}")
