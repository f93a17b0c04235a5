"""The arithmetic, the masks and the rules of pooled statistics."""

import math
import random
import struct
import sys
from fractions import Fraction

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands import statistics
from swarmledger.ledger.commands.statistic_records import AddStatistic, DeclareStatistic, Definition
from swarmledger.ledger.commands.statistics import create_statistic, describe_statistic, find_statistic
from swarmledger.ledger.encoding import LedgerError, encode_value, hash_value
from swarmledger.ledger.governance import AddMember, RemoveMember
from swarmledger.ledger.signing import Signer
from swarmledger.ledger.state import Checkpoint, create_checkpoint, restore_state
from swarmledger.ledger.statistics import (
    ArrayValues,
    add_payloads,
    create_layout,
    decode_total,
    describe_total,
    encode_arrays,
)
from swarmledger.masking.statistics import compute_digest, mask_payload
from tests.ledger.builders import Study, hash_text


def create_counts(*values, array_name="counts"):
    return {array_name: ArrayValues("int64", list(values))}


def create_definition(study, arrays, selection=b""):
    return Definition(create_layout(arrays), bytes(16), hash_value(study.state.members.keys), selection)


def get_statistic(study, name="labels"):
    return find_statistic(study.state.command_state.statistics, name)


def create_operations(study, index, arrays, name="labels", selection=b""):
    definition = None if get_statistic(study, name) else create_definition(study, arrays, selection)
    statistic = get_statistic(study, name) or create_statistic(
        study.state, study.state.command_state.statistics, name, definition
    )
    payload, signer = encode_arrays(create_layout(arrays), arrays, len(statistic.keys)), study.signers[index]
    return (
        DeclareStatistic(name, compute_digest(signer, statistic, payload), definition),
        AddStatistic(name, mask_payload(signer, study.state.study_id, statistic, payload)),
    )


def submit_arrays(study, indices, arrays, **options):
    for index in indices:
        for operation in create_operations(study, index, arrays, **options):
            study.commit_operation([index], operation)


def add_arrays(site_arrays):
    layout, count = create_layout(site_arrays[0]), len(site_arrays)
    first, *others = (encode_arrays(layout, arrays, count) for arrays in site_arrays)
    return describe_total(layout, decode_total(layout, add_payloads(first, map(int.from_bytes, others)), count))


@pytest.mark.parametrize("seed", range(10))
def test_total_is_the_exact_sum_rounded_once(seed):
    generator = random.Random(seed)
    count = generator.choice([3, 7, 1280])
    max_integer = (2**63 - 1) // count

    def create_float():
        value = struct.unpack("d", generator.randbytes(8))[0]
        return value if abs(value) < sys.float_info.max / 2048 else 0.1

    floats = [[create_float(), generator.gauss(0, 1e6), generator.choice([5e-324, -0.0, 1.0])] for _ in range(count)]
    floats[0][2], floats[1][2] = 1e300, -1e300
    integers = [[max_integer, -max_integer, generator.randint(-max_integer, max_integer), 0] for _ in range(count)]
    sums = add_arrays(
        [
            {"floats": ArrayValues("float64", float_row), "integers": ArrayValues("int64", integer_row, (2, 2))}
            for float_row, integer_row in zip(floats, integers, strict=True)
        ]
    )
    assert sums["floats"] == [float(sum(map(Fraction, column))) for column in zip(*floats, strict=True)]
    expected = list(map(sum, zip(*integers, strict=True)))
    assert sums["integers"] == [expected[:2], expected[2:]]


def test_largest_floats_do_not_overflow():
    arrays = {"sum": ArrayValues("float64", [-sys.float_info.max / 4], ())}
    assert add_arrays([arrays] * 4) == {"sum": -sys.float_info.max}


@pytest.mark.parametrize(
    ("array", "message"),
    [
        (ArrayValues("int64", [2**63 // 3 + 1]), "overflow the int64"),
        (ArrayValues("float64", [-1e308]), "overflow the float64"),
        (ArrayValues("float64", [0.0, math.nan]), "value 1 .* finite"),
        (ArrayValues("int64", [1.5]), "finite int64"),
        (ArrayValues("int64", [1, 2], (3,)), "has 2 values"),
        (ArrayValues("int64", [1], (-1, -1)), "at least 1"),
        (ArrayValues("int64", []), "at least 1"),
        (ArrayValues("float64", [0.0] * 2000), "the limit is 524288"),
        (ArrayValues("int64", [0], (2**62, 2**62)), "the limit is 524288"),
    ],
)
def test_invalid_array_is_refused(array, message):
    with pytest.raises(LedgerError, match=message):
        encode_arrays(create_layout({"array": array}), {"array": array}, 3)


def test_total_needs_every_contributor_and_survives_a_checkpoint():
    study = Study(4)
    submit_arrays(study, [2, 0], create_counts(450, 65, 7))
    study.commit_entry(study.create_entry())
    checkpoint = msgspec.msgpack.decode(encode_value(create_checkpoint(study.state)), type=Checkpoint)
    study.history.state = restore_state(checkpoint, ())
    submit_arrays(study, [1], create_counts(1, 0, -7))
    statistic = get_statistic(study)
    assert not statistic.total and decode_total(statistic.definition.layout, statistic.payload_sum, 3) is None
    submit_arrays(study, [3], create_counts(0, 0, 0))
    assert describe_statistic(get_statistic(study))["sums"] == {"counts": [901, 130, 7]}
    assert (get_statistic(study).release_round, get_statistic(study).payload_sum) == (2, b"")


def test_masks_differ_by_study_name_salt_and_contributors():
    study, arrays = Study(4), create_counts(*[0] * 64)
    statistic = create_statistic(study.state, (), "labels", create_definition(study, arrays))
    payload = encode_arrays(statistic.definition.layout, arrays, 4)
    variants = [
        (study.state.study_id, statistic),
        (hash_text("other study"), statistic),
        (study.state.study_id, replace(statistic, name="other")),
        (study.state.study_id, replace(statistic, keys=statistic.keys[:3])),
        (study.state.study_id, replace(statistic, definition=replace(statistic.definition, salt=b"1" * 16))),
    ]
    payloads = [payload, *(mask_payload(Signer(hash_text("key 0"), key), key, item, payload) for key, item in variants)]
    for offset in range(0, len(payload), 8):
        assert len({item[offset : offset + 8] for item in payloads}) == len(payloads)


def test_obsolete_commands_have_no_effect():
    study, arrays = Study(4), create_counts(1)
    rival_declaration, rival_addition = create_operations(study, 1, create_counts(2, 2))
    submit_arrays(study, [0], arrays, selection=b"\x07")
    expected = get_statistic(study)
    declaration, addition = create_operations(study, 0, create_counts(9))
    for index, operation in [
        (0, declaration),
        (0, addition),
        (1, rival_declaration),
        (1, rival_addition),
        (2, create_operations(study, 2, arrays)[1]),
        (3, declaration),
        (3, DeclareStatistic("other", bytes(16), create_definition(study, arrays, b"\x07"))),
        (3, DeclareStatistic("other", bytes(16), replace(create_definition(study, arrays), members_hash=b""))),
        (3, DeclareStatistic("other", bytes(16))),
    ]:
        study.commit_operation([index], operation)
        assert study.state.command_state.statistics == (expected,)
    with pytest.raises(LedgerError, match="malformed digest"):
        study.commit_operation([1], DeclareStatistic("labels", b""))


@pytest.mark.parametrize("bit_index", [0, 70, 191])
def test_flipped_bit_gives_no_total(bit_index):
    study, arrays = Study(), create_counts(1, 2)
    submit_arrays(study, [0, 1], arrays)
    declaration, addition = create_operations(study, 2, arrays)
    study.commit_operation([2], declaration)
    payload = (int.from_bytes(addition.payload) ^ 1 << bit_index).to_bytes(len(addition.payload))
    study.commit_operation([2], replace(addition, payload=payload))
    assert not get_statistic(study).total and "do not cancel" in get_statistic(study).failure


def test_removal_abandons_only_the_statistics_that_wait_for_the_site():
    study, ages = Study(4), create_counts(5, array_name="ages")
    submit_arrays(study, [0, 1, 2], create_counts(1))
    submit_arrays(study, [3], ages, name="ages")
    study.commit_change(RemoveMember(study.records[3].name, study.keys[3]))
    submit_arrays(study, [0, 1, 2], ages, name="ages")
    assert describe_statistic(get_statistic(study, "ages"))["sums"] == {"ages": [20]}
    submit_arrays(study, [0, 1, 2], create_counts(1), name="labels-2")
    assert describe_statistic(get_statistic(study, "labels-2"))["sums"] == {"counts": [3]}
    study.commit_change(AddMember(study.records[3], site_id=study.keys[3]))
    submit_arrays(study, [3], create_counts(1))
    assert not get_statistic(study).total and study.records[3].name in get_statistic(study).failure


def test_definitions_that_could_expose_a_site_are_refused():
    study, arrays = Study(6), create_counts(1)
    with pytest.raises(LedgerError, match="at least 3 contributors"):
        submit_arrays(study, [0], arrays, selection=b"\x03")
    with pytest.raises(LedgerError, match="at least 4 contributors"):
        submit_arrays(Study(5, min_updates=4), [0], arrays, selection=b"\x07")
    submit_arrays(study, [0], arrays)
    with pytest.raises(LedgerError, match="differ by only 2"):
        submit_arrays(study, [0], arrays, name="four", selection=b"\x0f")
    submit_arrays(study, [0], arrays, name="three", selection=b"\x07")
    submit_arrays(study, [0], arrays, name="all")


def test_difference_of_two_totals_counts_sites_and_ignores_shapes():
    study = Study(4)
    submit_arrays(study, [0], create_counts(1), selection=b"\x07")
    earlier = get_statistic(study)
    with_former_key = replace(earlier, keys=(hash_text("former key"), *earlier.keys[1:]))
    create_statistic(study.state, (with_former_key,), "same", create_definition(study, create_counts(1), b"\x07"))
    for statistic, arrays in [(with_former_key, create_counts(1)), (earlier, create_counts(1, 2))]:
        with pytest.raises(LedgerError, match="differ by only 1"):
            create_statistic(study.state, (statistic,), "all", create_definition(study, arrays))


def test_state_has_a_size_limit(monkeypatch):
    monkeypatch.setattr(statistics, "MAX_STATE_BYTES", 1500)
    study, arrays = Study(), create_counts(*range(100))
    submit_arrays(study, [0], arrays)
    with pytest.raises(LedgerError, match="1500 bytes"):
        submit_arrays(study, [0], arrays, name="second")
