"""The dither of floats hides the last bits of a total, and keeps its accuracy."""

import math
import random
import sys
from fractions import Fraction

import pytest
from msgspec.structs import replace

from swarmledger import Client
from swarmledger.ledger import statistics
from swarmledger.ledger.commands.statistic_records import AddStatistic
from swarmledger.ledger.commands.statistics import create_statistic
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.statistics import ArrayValues, add_fraction_flags, add_payloads, decode_total, describe_total
from swarmledger.masking.statistics import compute_digest, create_payload, mask_payload
from swarmledger.peer.statistic_exposure import recover_own_arrays
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.ledger.builders import Study
from tests.ledger.test_statistics import create_definition

STUDY = Study(3)


def create_arrays(value):
    return {"sum": ArrayValues("float64", [value], ())}


def open_statistic(name="sums"):
    definition = create_definition(STUDY, create_arrays(0.0))
    return create_statistic(STUDY.state, (), name, replace(definition, layout=add_fraction_flags(definition.layout)))


def dither_value(statistic, value, index=0, has_dither=True):
    signer, study_id = STUDY.signers[index], STUDY.state.study_id
    return create_payload(signer, study_id, statistic, create_arrays(value), has_dither=has_dither)


def decode_exact_sum(payloads):
    """Return the unrounded sum of three scalar payloads, which every reader of the ledger can compute."""
    payload_sum = int.from_bytes(add_payloads(payloads[0], map(int.from_bytes, payloads[1:])))
    bias = int(sys.float_info.max) * 2**1074 // 3 * 3
    return Fraction((payload_sum // statistics._CHECK_PRIME >> 8 * statistics._FLAG_BYTES) - bias, 2**1074)


def add_dithered_values(values, name="sums"):
    """Return the unrounded sum and the released total."""
    statistic = open_statistic(name)
    payloads = [dither_value(statistic, value, index) for index, value in enumerate(values)]
    layout, payload_sum = statistic.definition.layout, add_payloads(payloads[0], map(int.from_bytes, payloads[1:]))
    return decode_exact_sum(payloads), describe_total(layout, decode_total(layout, payload_sum, 3))["sum"]


def test_unrounded_sum_does_not_distinguish_two_small_values():
    first, second = (
        [add_dithered_values([1e12, 2e12, value], str(index))[0] for index in range(300)] for value in (1e-6, 2e-6)
    )
    correct_counts = [sum(x <= limit for x in first) + sum(x > limit for x in second) for limit in first]
    assert max(correct_counts) < 0.57 * 600
    # The lowest set bit would be the spacing, and so the magnitude, of the smallest value.
    assert all(item.denominator > 2**1050 for item in first)


@pytest.mark.parametrize("seed", range(10))
def test_dither_keeps_the_accuracy_of_a_total(seed):
    generator = random.Random(seed)
    for _ in range(30):
        exponent, sign = generator.randint(-1090, 1000), generator.choice([-1, 1])
        values = [sign * math.ldexp(generator.random(), exponent + generator.randint(0, 20)) for _ in range(3)]
        total = add_dithered_values(values)[1]
        assert abs(Fraction(total) - sum(map(Fraction, values))) < Fraction(math.ulp(total)) * 3 / 4
        values[0] = -values[0]
        error = abs(add_dithered_values(values)[0] - sum(map(Fraction, values)))
        assert error <= sum(abs(Fraction(value)) for value in values) / 2**55
        whole = [generator.getrandbits(generator.randint(1, 51)) for _ in range(2)]
        for last in generator.getrandbits(51), 2**52 - sum(whole):
            assert add_dithered_values([float(sign * item) for item in (*whole, last)])[1] == sign * (sum(whole) + last)
        short = [generator.randint(-(2**23), 2**23) / 64 for _ in range(2)]
        assert add_dithered_values([*short, -sum(short)])[1] == 0


@pytest.mark.parametrize("seed", range(10))
def test_whole_values_of_both_signs_have_their_exact_total(seed):
    generator = random.Random(seed)
    for _ in range(30):
        whole = [generator.choice([-1, 1]) * generator.getrandbits(generator.randint(1, 51)) for _ in range(2)]
        last = generator.randint(-9, 9) - sum(whole)
        assert add_dithered_values([*map(float, whole), float(last)])[1] == sum(whole) + last
    for fraction in (0.5, -1e-300, 5e-324):
        assert add_dithered_values([3.0, -3.0, fraction], str(seed))[1] == fraction


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site cannot know that its value will cancel")
@pytest.mark.parametrize("values", [(1e300, 1.0, -1e300), (0.1, 0.0, -0.1)])
def test_total_of_cancelling_values_is_their_exact_sum(values):
    assert add_dithered_values(values)[1] == math.fsum(values)


def test_fraction_flags_need_format_6():
    with pytest.raises(LedgerError, match="format 6"):
        create_statistic(Study(3, format_version=5).state, (), "sums", open_statistic().definition)


def test_dither_does_not_overflow_the_total():
    value = math.nextafter(sys.float_info.max / 3, 0)
    assert all(math.isfinite(add_dithered_values([value] * 3, str(index))[1]) for index in range(20))


@pytest.mark.parametrize("had_dither", [False, True])
def test_repetition_has_the_declared_payload_also_after_the_upgrade(had_dither):
    statistic, signer, study_id = open_statistic(), STUDY.signers[0], STUDY.state.study_id
    payload = dither_value(statistic, 0.1, has_dither=had_dither)
    assert payload != dither_value(statistic, 0.1, index=1)
    declared = replace(statistic, digests=(compute_digest(signer, statistic, payload), b"", b""))
    assert dither_value(declared, 0.1) == payload
    masked = mask_payload(signer, study_id, declared, payload)
    assert recover_own_arrays(signer, study_id, declared, masked) == {"sum": [0.1]}


@pytest.mark.slow
def test_ledger_of_real_peers_has_no_exact_sum(create_cluster):
    cluster, values = create_cluster(3, start_paused=True), [1e12 / 7, 2e12 / 7, 1e-6]
    for peer, value in [*zip(cluster, values, strict=True)] * 2:
        Client(peer.path).submit_statistics("sums", {"sum": value})
    assert Client(cluster[2].path).get_statistics("sums")["sum"] == pytest.approx(math.fsum(values), rel=2**-52)
    with SiteReader(Site(cluster[2].path)) as reader:
        operations = [command.operation for command in reader.open_state.list_commands()]
    exact_sum = decode_exact_sum([item.payload for item in operations if isinstance(item, AddStatistic)])
    assert 1e-15 < abs(exact_sum - sum(map(Fraction, values))) < 1e-4


@pytest.mark.slow
def test_real_peers_get_the_exact_total_of_whole_floats_of_both_signs(create_cluster):
    cluster = create_cluster(3, start_paused=True)
    site_values = [[-81234567.0, 2.0**51 + 1], [91234567.0, -(2.0**51) - 1], [5.0, 0.0]]
    for peer, values in zip(cluster, site_values, strict=True):
        Client(peer.path).submit_statistics("sums", {"whole": values * 10, "fraction": 0.25, "count": 1})
    sums = {name: array.tolist() for name, array in Client(cluster[2].path).get_statistics("sums").items()}
    assert sums == {"whole": [10000005, 0] * 10, "fraction": 0.75, "count": 3}
