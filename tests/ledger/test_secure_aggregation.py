import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Decision, ExclusionReason, MaskedList
from swarmledger.ledger.governance import AddMember, RemoveMember, SetSettings
from swarmledger.ledger.masked_sums import EarlierSum
from swarmledger.ledger.validation import validate_decision, validate_entry
from swarmledger.ledger.views import describe_entry
from swarmledger.masking.ring import RoundRing, check_decided_scale
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.scale import RingScale, encode_scale
from swarmledger.merge.ring.segments import RingLayout
from swarmledger.merge.ring.summary import Measurement, encode_summary
from swarmledger.merge.schema import TensorSpec
from tests.ledger.builders import Study


def create_updates(study, site_indices, distances=None):
    pairs = zip(site_indices, distances or [1.0] * len(site_indices), strict=True)
    return tuple(study.create_update(index, distance=distance) for index, distance in pairs)


def create_decision(state, updates):
    masked = MaskedList(updates, (), msgspec.msgpack.encode({"steps": [1.0]}), bytes(len(state.members)), ())
    return Decision(*state.position, state.head_hash, masked_list=masked)


def test_round_decides_one_list_and_its_entry_merges_that_list():
    study = Study(5, secure_aggregation=True)
    listed, other = create_updates(study, [0, 1, 2, 3]), create_updates(study, [0, 1, 2])
    decision = create_decision(study.state, listed)
    decided_state = validate_decision(study.state, decision)
    with pytest.raises(LedgerError, match="already decided its list"):
        validate_decision(decided_state, create_decision(decided_state, other))
    for updates, decisions in ((other, (decision,)), ((), (decision,)), (listed, ())):
        with pytest.raises(LedgerError, match="neither merges its masked list"):
            validate_entry(study.state, replace(study.create_entry(updates), decisions=decisions))
    entry = replace(study.create_entry(listed), decisions=(decision,))
    committed = study.certify_entry(entry)
    study.commit_entry(entry)
    description = describe_entry(study.history, committed)
    assert (description["secure_aggregation"], description["ring_scale"]) == (True, {"steps": [1.0]})
    assert description["decisions"][0]["masked_updates"] == ["site-0", "site-1", "site-2", "site-3"]
    assert (study.state.masked_list, study.state.previous_masked_list) == (None, decision.masked_list)


def test_unrecoverable_sum_is_recorded_for_exactly_the_listed_sites():
    study = Study(4, secure_aggregation=True)
    decisions = (create_decision(study.state, create_updates(study, [0, 1, 2])),)
    lost = [(index, ExclusionReason.SUM_UNRECOVERABLE) for index in range(4)]
    entry = replace(study.create_entry(), decisions=decisions, excluded=(*lost[:3], (3, ExclusionReason.OFFLINE)))
    assert validate_entry(study.state, entry).model_hash == study.state.model_hash
    for invalid in (replace(entry, excluded=tuple(lost)), replace(entry, decisions=())):
        with pytest.raises(LedgerError, match="unrecoverable"):
            validate_entry(study.state, invalid)


@pytest.mark.parametrize(
    ("settings", "site_indices", "distances", "message"),
    [
        ({}, [0, 1], None, "fewer than min_updates"),
        ({}, [], None, "a sum with 0 contributors"),
        ({}, [0, 1, 2], [1.0, 0.0, 1.0], "a sum with 2 contributors"),
        ({"min_updates": 4}, [0, 1, 2, 3], [1.0, 0.0, 1.0, 1.0], "3 contributors; min_updates requires 4"),
        ({}, [0, 1, 2, 3], [1.0, 1.0, 1.0, 1e9], "includes an outlier"),
        ({"max_group_size": 8}, [0, 4, 8, 1], None, "a sum with 1 contributors"),
        ({"secure_aggregation": False}, [0, 1, 2], None, "needs secure_aggregation"),
    ],
)
def test_invalid_list_is_refused(settings, site_indices, distances, message):
    study = Study(12, **{"secure_aggregation": True, **settings})
    with pytest.raises(LedgerError, match=message):
        validate_decision(study.state, create_decision(study.state, create_updates(study, site_indices, distances)))


@pytest.mark.parametrize(
    ("earlier_count", "kinds", "is_valid"),
    [
        (3, "RRR", True),
        (4, "CCC", True),
        (4, "RCCC", True),
        (7, "RRRR", True),
        (3, "RCC", False),
        (4, "RRR", False),
        (6, "RRRRRRN", False),
    ],
)
def test_format_2_sum_differs_from_an_earlier_one_in_no_site_or_in_three(earlier_count, kinds, is_valid):
    """In `kinds`, a site has repeated (R) or changed (C) its update of the earlier sum, or is new (N)."""
    study = Study(7, secure_aggregation=True)
    sums = {"R": (EarlierSum(1, 0, earlier_count, True),), "C": (EarlierSum(1, 0, earlier_count, False),), "N": ()}
    updates = tuple(
        study.create_update(index, distance=1.0, earlier_sums=sums[kind]) for index, kind in enumerate(kinds)
    )
    state = dataclasses.replace(study.state, format_version=2)
    if is_valid:
        assert validate_decision(state, create_decision(state, updates)).masked_list.updates == updates
    else:
        with pytest.raises(LedgerError, match="a difference of sums"):
            validate_decision(state, create_decision(state, updates))


@pytest.mark.parametrize("is_secure", [False, True])
def test_unchanged_update_counts_in_format_2_only(is_secure):
    study = Study(4, secure_aggregation=is_secure, min_updates=4)
    updates = create_updates(study, range(4), [1.0, 1.0, 1.0, 0.0])
    decisions = (create_decision(study.state, updates),) if is_secure else ()
    entry = replace(study.create_entry(updates), decisions=decisions)
    with pytest.raises(LedgerError, match="a sum with 3 contributors"):
        validate_entry(study.state, entry)
    state = dataclasses.replace(study.state, format_version=2)
    entry = replace(entry, checkpoint_hash=state.checkpoint_hash)
    assert validate_entry(state, replace(entry, format_version=2)).round == 1
    if is_secure:
        # The list was decided before the upgrade, and the entry follows it.
        assert validate_entry(state, entry).format_version == 6


MATRIX_LAYOUT = ModelLayout([TensorSpec("weight", "F32", (2, 2))])
FORMAT_2_SCALE = msgspec.msgpack.encode({"steps": [1.0], "vector_step": 1.0, "limits": {"site-0": 682}})


def create_list(study, scale):
    """Each of the three updates has one sample, and a rotated difference whose summary bounds it by 1."""
    amplitudes = encode_summary(RingLayout(MATRIX_LAYOUT), [Measurement([1.0], [0.9], [], [], [], [])])
    updates = tuple(replace(item, sample_count=1, amplitudes=amplitudes) for item in create_updates(study, [0, 1, 2]))
    return MaskedList(updates, (), scale, bytes(3), ())


def check_scale(study, scale):
    decision = Decision(*study.state.position, study.state.head_hash, masked_list=create_list(study, scale))
    check_decided_scale(study.state, decision, MATRIX_LAYOUT)


@pytest.mark.parametrize(
    ("code_bits", "steps", "message"),
    [
        (24, [1 / 2_796_203], "can sum to 8388609"),
        (24, [1.0, 1.0], r"number \(24, 2, 0\), expected \(24, 1, 0\)"),
        (16, [1.0], r"number \(16, 1, 0\)"),
        (24, [0.0], "malformed"),
    ],
)
def test_voter_refuses_a_scale_that_does_not_fit_the_model_or_could_overflow(code_bits, steps, message):
    study = Study(3, secure_aggregation=True)
    check_scale(study, encode_scale(RingScale(24, [1 / 2_796_202], [])))
    with pytest.raises(LedgerError, match=message):
        check_scale(study, encode_scale(RingScale(code_bits, steps, [])))


def test_a_list_of_format_2_can_be_decided_and_predicts_no_scale():
    study = Study(3, secure_aggregation=True)
    check_scale(study, FORMAT_2_SCALE)
    for scale, expected_bits in ((FORMAT_2_SCALE, 24), (encode_scale(RingScale(24, [1.0], [])), 16)):
        ring = RoundRing(
            dataclasses.replace(study.state, previous_masked_list=create_list(study, scale)), MATRIX_LAYOUT
        )
        assert (ring.codec.code_bits, bool(ring.predict_scale())) == (expected_bits, expected_bits == 16)


@pytest.mark.parametrize(
    ("founder_count", "settings", "message"),
    [
        (2, {}, "at least 3 members .* the study would have 2"),
        (9, {"max_group_size": 8}, "the smallest group would have 2"),
        (3, {"merge": "median"}, '"median" needs every single update'),
    ],
)
def test_unsupported_study_is_refused_at_founding_and_by_proposal(founder_count, settings, message):
    with pytest.raises(LedgerError, match=message):
        Study(founder_count, secure_aggregation=True, **settings)
    with pytest.raises(LedgerError, match=message):
        Study(founder_count, **settings).commit_change(SetSettings({"secure_aggregation": True}))


def test_membership_change_that_masking_cannot_support_is_refused():
    study = Study(3, secure_aggregation=True)
    with pytest.raises(LedgerError, match="the study would have 2"):
        study.commit_change(RemoveMember("site-2", study.keys[2]))
    with pytest.raises(LedgerError, match="valid Ed25519 key, which 'site-3'"):
        study.commit_change(AddMember(replace(study.records[3], key=bytes(32))))


def test_leader_that_adopts_a_list_of_format_2_keeps_its_scale():
    """The summaries of that format have another size."""
    study = Study(3, secure_aggregation=True)
    updates = [replace(item, amplitudes=b"\0") for item in create_updates(study, [0, 1, 2])]
    assert RoundRing(study.state, MATRIX_LAYOUT).select_scale(FORMAT_2_SCALE, updates, is_final=True) == FORMAT_2_SCALE
