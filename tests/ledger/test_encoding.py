import json
import math
import random

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from swarmledger.ledger.encoding import DECODE_ERRORS, LedgerError, encode_value, hash_value
from swarmledger.ledger.entry import CommittedEntry, Decision
from swarmledger.ledger.genesis import Predecessor, format_genesis, parse_genesis
from swarmledger.ledger.governance import AddMember, Proposal, SetSettings
from swarmledger.ledger.settings import parse_settings
from swarmledger.ledger.validation import validate_committed_entry
from swarmledger.ledger.views import describe_entry
from swarmledger.site.founding import encode_genesis
from tests.ledger.builders import Study
from tests.merge.helpers import seeded

finite_floats = st.floats(allow_nan=False, allow_infinity=False)
json_values = st.recursive(
    st.none() | st.booleans() | st.integers(-(2**63), 2**64 - 1) | finite_floats | st.text(),
    lambda children: st.lists(children, max_size=4) | st.dictionaries(st.text(), children, max_size=4),
    max_leaves=12,
)
json_tables = st.dictionaries(st.text(), json_values, max_size=4)
metric_tables = st.dictionaries(st.text(max_size=20), finite_floats, max_size=6)


def reverse_keys(value):
    if isinstance(value, dict):
        return {key: reverse_keys(child) for key, child in reversed(value.items())}
    return [reverse_keys(child) for child in value] if isinstance(value, list) else value


def create_committed_entry(study, metrics, values):
    proposals = [study.create_proposal(AddMember(study.records[3]))]
    updates = [study.create_update(0, metrics=metrics), study.create_update(2, base_model_metrics=metrics)]
    entry = study.create_entry(updates, proposals, [0, 1], [study.create_claim(1, b"n" * 16)])
    if values is not None:
        entry = replace(entry, proposals=(Proposal(SetSettings(values), 0),))
    return study.certify_entry(entry)


def test_encoding_is_messagepack_with_sorted_keys():
    expected = "92" + "92ac" + b"set_settings".hex() + "82" + "a161cb3ff0000000000000" + "a16201" + "cd0100"
    assert encode_value(Proposal(SetSettings({"b": 1, "a": 1.0}), 256)).hex() == expected


@seeded
@given(metric_tables, json_tables)
def test_entry_round_trip_keeps_the_bytes_in_any_dictionary_order(metrics, values):
    study = Study()
    committed = create_committed_entry(study, metrics, values)
    reordered = create_committed_entry(study, reverse_keys(metrics), reverse_keys(values))
    decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(reordered), type=CommittedEntry)
    assert decoded == committed
    assert encode_value(decoded) == encode_value(committed)


@seeded
@given(json_tables, st.integers(1, 600) | st.floats(0.01, 600), st.none() | st.integers(0, 2**40))
def test_json_round_trip_keeps_the_study_id(training, interval_seconds, predecessor_round):
    predecessor = None if predecessor_round is None else Predecessor(b"s" * 32, predecessor_round, b"e" * 32)
    genesis = Study(training=training, round_interval_seconds=interval_seconds).genesis
    genesis = replace(genesis, predecessor=predecessor)
    document = json.loads(encode_genesis(genesis))
    assert hash_value(parse_genesis(document)) == hash_value(genesis)
    assert hash_value(parse_genesis(reverse_keys(document))) == hash_value(genesis)


@pytest.mark.parametrize(
    "fields",
    [
        {"founders": []},
        {"model_hash": "xy"},
        {"format_version": 7},
        {"tensors": [["weight", "F32"]]},
        {"predecessor": {"study_id": "00", "round": "1", "entry_hash": "00"}},
    ],
)
def test_malformed_genesis_is_refused(fields):
    with pytest.raises(LedgerError):
        parse_genesis(format_genesis(Study().genesis) | fields)


def test_integer_beyond_64_bits_is_refused():
    with pytest.raises(LedgerError, match="invalid study settings"):
        parse_settings({"name": "test-study", "training": {"seed": 2**64}})


def test_entry_without_a_canonical_encoding_is_refused():
    study = Study()
    committed = study.certify_entry(study.create_entry())
    entry = replace(committed.entry, proposals=(Proposal(SetSettings({"training": {1: 2}}), 0),))
    received = msgspec.msgpack.decode(msgspec.msgpack.encode(replace(committed, entry=entry)), type=CommittedEntry)
    with pytest.raises(LedgerError, match="no canonical encoding"):
        validate_committed_entry(study.state, received)


def test_no_mutation_of_the_bytes_gives_another_valid_entry():
    study, generator = Study(), random.Random(0)
    committed = create_committed_entry(study, {"loss": 0.5}, None)
    validate_committed_entry(study.state, committed)
    encoded, decoded_count = encode_value(committed), 0
    for index in range(len(encoded)):
        mutated = bytearray(encoded)
        mutated[index] ^= generator.randrange(1, 256)
        try:
            decoded = msgspec.msgpack.decode(mutated, type=CommittedEntry)
        except DECODE_ERRORS:
            continue
        decoded_count += 1
        if decoded != committed:
            with pytest.raises(LedgerError):
                validate_committed_entry(study.state, decoded)
    assert decoded_count > len(encoded) / 2


def test_infinite_distance_is_described_as_valid_json():
    study = Study(merge="clipped_mean", clip_distance=1)
    committed = study.certify_entry(study.create_entry([study.create_update(0, distance=math.inf)]))
    study.commit_entry(committed.entry)
    description = json.loads(json.dumps(describe_entry(study.history, committed), allow_nan=False))
    assert description["updates"][0]["distance"] is None


def test_changed_copy_of_a_decision_does_not_inherit_its_cached_encoding():
    decision = Decision(3, 1, b"h" * 32)
    assert encode_value(decision) == msgspec.msgpack.encode([3, 1, b"h" * 32])
    assert encode_value((replace(decision, index=2),)) == msgspec.msgpack.encode([[3, 2, b"h" * 32]])
    assert decision == Decision(3, 1, b"h" * 32)
