"""Ten members and an update of 800 MB. The deadline is at time 0, and the grace period is 30 s."""

import itertools
import math
from types import SimpleNamespace

import pytest

from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.members import MemberSet
from swarmledger.planning.masked_list_policy import MaskedListPolicy
from swarmledger.planning.owners import Owners
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.pings import LinkActivity
from swarmledger.protocol.reports import MergeProgress, MergeResult, ModelId, compute_plan_id
from tests.ledger.builders import create_member
from tests.protocol.leader import UPDATE_BYTES, Leader

ALL = list(range(10))
RUNNING_UPLOAD = {"upload_remaining_fraction": 1.0, "upload_seconds_left": 4.0}
FAST_LINK = {"link_bytes_per_second": 2e9}
SLOW_LINK = {"link_bytes_per_second": 30e6 / 8}


def create_sealed_leader(**options):
    leader = Leader(**options)
    leader.run_until(-60)
    leader.announce_updates()
    leader.run_until(0)
    assert leader.listed_indices == list(leader.fields)
    return leader


def run_uploads(leader, end_time, seconds_left):
    """`seconds_left` has the estimate of each site whose upload is running. Return the listed sites at `end_time`."""
    leader.announce_updates(upload_remaining_fraction=0.0, upload_seconds_left=0.0, **SLOW_LINK)
    for index, seconds in seconds_left.items():
        leader.set_fields([index], upload_remaining_fraction=0.5, upload_seconds_left=seconds)
    while leader.now < end_time:
        leader.report_merge(missing_inputs=set(itertools.product(seconds_left, ALL)))
        leader.run_until(leader.now + 0.25)
    return leader.listed_indices


def get_reason(leader, index):
    return leader.planner.get_exclusion_reason(leader.keys[index])


@pytest.mark.parametrize(("last_link", "last_weight"), [({"link_bytes_per_second": 80e6}, 1), (SLOW_LINK, 0)])
def test_weights_follow_the_link_rates_until_the_first_upload(last_link, last_weight):
    leader = Leader(5)
    leader.set_fields([3], link_bytes_per_second=85e6)
    leader.set_fields([4], **last_link)
    assert list(leader.run_until(-90).owner_weights) == [4, 4, 4, 4, last_weight]
    leader.announce_updates([0])
    leader.set_fields([1], **SLOW_LINK)
    assert list(leader.run_until(-80).owner_weights) == [4, 4, 4, 4, last_weight]


def test_first_estimates_drop_no_upload():
    leader = Leader(3)
    leader.run_until(-0.25)
    assert run_uploads(leader, 9.75, {2: 500}) == [0, 1, 2]
    assert run_uploads(leader, 10, {2: 500}) == [0, 1]
    assert get_reason(leader, 2) == ExclusionReason.UPLOAD_TOO_SLOW


def test_upload_that_was_observed_before_the_seal_is_dropped_at_the_first_reports():
    assert run_uploads(Leader(3), 0.25, {2: 100}) == [0, 1]


@pytest.mark.parametrize(
    ("last_scale", "seconds_left", "is_kept"), [(b"a", 80, False), (b"b", 80, True), (b"b", 900, False)]
)
def test_upload_that_a_new_scale_restarts_gets_its_time_again(last_scale, seconds_left, is_kept):
    leader = Leader(5)
    ring = SimpleNamespace(
        codec=SimpleNamespace(payload_bytes=UPDATE_BYTES),
        predict_scale=lambda: b"a",
        select_scale=lambda scale, updates, is_final, pending_counts: last_scale if is_final else scale,
    )
    leader.planner = leader.create_planner(MaskedListPolicy(leader.state, ring, leader.detector))
    assert run_uploads(leader, 5, {4: seconds_left}) == ALL[: 4 + is_kept]


def test_dropped_uploads_do_not_lower_the_cutoff():
    leader = Leader(7)
    assert run_uploads(leader, 60, {3: 60, 4: 60, 5: 900, 6: 950}) == ALL[:7]
    assert run_uploads(leader, 70, {4: 20, 5: 840, 6: 890}) == ALL[:5]


def test_upload_that_is_about_to_finish_is_kept_for_one_timeout():
    leader = Leader(3)
    for end_time, seconds_left, expected_count in [(0.25, 31, 3), (29, 3, 3), (34.5, 1, 3), (35.5, 1, 2)]:
        assert len(run_uploads(leader, end_time, {2: seconds_left})) == expected_count


def test_update_that_missed_the_seal_replaces_a_slow_one_that_min_updates_needs():
    leader = Leader(3, min_updates=2)
    leader.announce_updates([0, 2], **SLOW_LINK)
    leader.run_until(0)
    leader.report_merge(missing_inputs={(2, 0), (2, 1)})
    leader.run_until(60)
    assert leader.listed_indices == [0, 2]
    leader.announce_updates([1])
    leader.run_until(61)
    assert (leader.listed_indices, get_reason(leader, 2)) == ([0, 1], ExclusionReason.UPLOAD_TOO_SLOW)


def test_chunks_that_one_slow_owner_has_not_pulled_do_not_count_against_the_sites():
    leader = create_sealed_leader()
    leader.set_fields([1, 2], upload_remaining_fraction=0.1, upload_seconds_left=500)
    leader.report_merge(missing_inputs={(1, 9), (2, 9)})
    leader.run_until(60)
    assert leader.listed_indices == ALL


@pytest.mark.parametrize(
    ("usual_fields", "unusual_sites", "expected_owners"),
    [
        ({}, {3: RUNNING_UPLOAD}, (3,)),
        (RUNNING_UPLOAD, {}, ()),
        (RUNNING_UPLOAD, {3: {"submit_seconds": 3.0}}, ()),
        ({}, {3: RUNNING_UPLOAD | {"upload_remaining_fraction": 0.4}}, ()),
        ({}, {3: RUNNING_UPLOAD, 9: SLOW_LINK}, ()),
        ({}, {3: {"upload_remaining_fraction": 1.0, "upload_seconds_left": 0.2}}, ()),
        (FAST_LINK, {3: {"upload_remaining_fraction": 1.0, "upload_seconds_left": 0.4}}, (3,)),
        ({"link_bytes_per_second": None}, {3: RUNNING_UPLOAD}, (3,)),
        ({}, dict.fromkeys(range(4), RUNNING_UPLOAD), (0, 1, 2, 3)),
        ({}, dict.fromkeys(range(4), RUNNING_UPLOAD | {"upload_seconds_left": 1.5}), (0, 1)),
    ],
    ids=[
        "last_upload",
        "simultaneous_uploads",
        "slow_machine_among_busy_links",
        "mostly_uploaded",
        "slow_link_would_upload_again",
        "short_upload",
        "upload_shorter_than_a_heartbeat_interval",
        "loopback",
        "several_late_uploads",
        "cost_grows_with_each_owner",
    ],
)
def test_chunks_move_at_the_seal_if_that_saves_time(usual_fields, unusual_sites, expected_owners):
    leader = Leader()
    for index in ALL:
        leader.announce_updates([index], **usual_fields | unusual_sites.get(index, {}))
    assert leader.run_until(0).excluded_owners == expected_owners


@pytest.mark.parametrize(("report_age_seconds", "expected_owners"), [(0.25, (3,)), (0.75, ())])
def test_upload_that_has_ended_since_its_report_keeps_its_chunks(report_age_seconds, expected_owners):
    leader = Leader()
    leader.announce_updates(**FAST_LINK)
    leader.set_fields([3], upload_remaining_fraction=1.0, upload_seconds_left=0.8)
    leader.run_until(-report_age_seconds)
    leader.stopped_indices.add(3)
    assert leader.run_until(0).excluded_owners == expected_owners


def test_a_quarter_of_the_owners_keep_their_chunks():
    leader = Leader()
    owners = Owners(leader.state.members, leader.state.owner_weights)
    assert len(owners.move_chunks(dict.fromkeys(ALL, math.inf), dict.fromkeys(ALL), 1, {}).indices) == 3


@pytest.mark.parametrize(("slowest_link", "move_time"), [({}, 2.25), (SLOW_LINK, 23)])
def test_awaited_owner_loses_its_chunks_when_the_wait_exceeds_the_cost(slowest_link, move_time):
    leader = create_sealed_leader()
    leader.set_fields([9], **slowest_link)
    leader.report_merge(missing_chunks={(3, index) for index in ALL})
    assert leader.run_until(move_time - 0.25).excluded_owners == ()
    assert leader.run_until(move_time).excluded_owners == (3,)


def test_awaited_owner_keeps_its_chunks_longer_while_the_event_loop_lags():
    leader = create_sealed_leader()
    leader.report_merge(missing_chunks={(3, index) for index in ALL})
    while not leader.planner.plan.excluded_owners:
        leader.now += 0.25
        leader.run_tick(lag_seconds=0.5)
    assert 6.5 < leader.now < 8


@pytest.mark.parametrize(
    ("missing_inputs", "missing_chunks"),
    [((), set(itertools.product(ALL, ALL))), ((), set(itertools.product(ALL, [6, 7, 8, 9])))],
    ids=["all_owners_equally_slow", "slow_receivers"],
)
def test_owners_are_not_blamed_for_other_delays(missing_inputs, missing_chunks):
    leader = create_sealed_leader()
    leader.report_merge(missing_inputs, missing_chunks)
    assert leader.run_until(20).excluded_owners == ()


@pytest.mark.parametrize(("missing_inputs", "is_kept"), [((), True), ({(9, 4)}, False)])
def test_update_of_a_failed_site_is_kept_only_if_every_owner_has_it(missing_inputs, is_kept):
    """The site itself reports a complete upload, as it does when the last chunks are in its socket buffers."""
    leader = Leader()
    leader.set_fields([9], **SLOW_LINK)
    leader.run_until(-60)
    leader.announce_updates()
    leader.run_until(0)
    leader.report_merge(missing_inputs)
    leader.stopped_indices.add(9)
    for site_index, owner_index in missing_inputs:
        leader.report_lost_update(site_index, owner_index)
    assert leader.run_until(6).excluded_owners == ()
    assert (9 in leader.listed_indices) == is_kept
    assert is_kept or get_reason(leader, 9) == ExclusionReason.UPLOAD_INCOMPLETE


@pytest.mark.parametrize(("waiting_indices", "is_redone"), [([1, 2], False), (ALL, True)])
def test_failed_owner_is_replaced_only_if_most_members_lack_its_chunks(waiting_indices, is_redone):
    leader = create_sealed_leader()
    leader.set_fields([0], **SLOW_LINK)
    leader.report_merge(missing_chunks={(9, index) for index in waiting_indices})
    leader.stopped_indices.add(9)
    assert leader.run_until(6).excluded_owners == ((9,) if is_redone else ())
    assert 9 in leader.listed_indices
    if is_redone:
        leader.report_lost_update(9, 4)
        leader.run_until(6.25)
        assert leader.listed_indices == ALL[:9] and get_reason(leader, 9) == ExclusionReason.UPLOAD_INCOMPLETE


def test_reported_loss_drops_no_update_that_its_site_still_announces():
    leader = create_sealed_leader()
    leader.report_lost_update(9, 4)
    leader.run_until(6)
    assert leader.listed_indices == ALL


@pytest.mark.parametrize("is_lost", [False, True])
def test_predicted_update_of_a_failed_site_is_sealed_unless_a_part_is_lost(is_lost):
    leader = Leader()
    leader.announce_updates()
    assert len(leader.run_until(-90).predicted_updates) == 10
    leader.stopped_indices.add(9)
    if is_lost:
        leader.report_lost_update(9, 4)
    assert len(leader.run_until(-70).predicted_updates) == 10 - is_lost
    leader.run_until(0)
    assert leader.listed_indices == ALL[: 10 - is_lost]


@pytest.mark.parametrize("is_replaced", [True, False])
def test_narrow_update_that_is_refused_after_the_grace_period_gets_a_failure_timeout(is_replaced):
    leader = Leader(compression="int8", close_early=True)
    for index, fields in enumerate([{}] * 8 + [{"code_bits": 4}, {"sample_count": 100_000}]):
        leader.set_fields([index], update=leader.study.create_update(index, matrix_distance=1.0, **fields))
    leader.run_until(60)
    assert leader.listed_indices == ALL
    leader.stopped_indices.add(9)
    leader.report_lost_update(9, 4)
    while not leader.planner.plan.refuses_narrow_updates and leader.now < 70:
        leader.run_until(leader.now + 0.25)
    assert not leader.run_until(leader.now + 1).updates
    if is_replaced:
        leader.set_fields([8], update=leader.study.create_update(8, matrix_distance=1.0))
    leader.run_until(leader.now + 5)
    assert leader.listed_indices == ALL[: 8 + is_replaced]


def test_list_is_predicted_when_the_median_link_needs_the_remaining_time():
    leader = Leader()
    leader.announce_updates(range(9))
    leader.set_fields(range(4, 10), link_bytes_per_second=UPDATE_BYTES / 40)
    assert not leader.run_until(-43.25).predicted_updates
    assert len(leader.run_until(-42.75).predicted_updates) == 9


def test_each_further_prediction_waits_twice_as_long():
    leader = Leader()
    leader.announce_updates(range(5), link_bytes_per_second=UPDATE_BYTES / 70)
    leader.run_until(-60)
    for index, wait_seconds in [(5, 0.25), (6, 0.5), (7, 1), (8, 2)]:
        leader.announce_updates([index])
        assert not leader.run_until(leader.now + wait_seconds).predicted_updates
        assert len(leader.run_until(leader.now + 0.25).predicted_updates) == index + 1


def test_connected_member_of_a_dropped_group_is_recorded_as_too_slow():
    leader = create_sealed_leader(member_count=3, max_group_size=2)
    plan_id = compute_plan_id(leader.merge_id, leader.planner.plan.owner_weights, ())
    leader.set_fields([0, 2], merge=MergeProgress(plan_id, {}, {1: 100}, {}))
    leader.set_fields([1], merge=MergeProgress(plan_id, {}, {0: 100, 2: 100}, {}))
    leader.run_until(35)
    assert leader.listed_indices == [0, 1, 2]
    assert leader.run_until(37).excluded_owners == (1,)
    assert (leader.listed_indices, get_reason(leader, 1)) == ([0, 2], ExclusionReason.UPLOAD_TOO_SLOW)


def create_leader_with_ambiguous_upload():
    """Site 5 is the only owner of the group {1, 5}. It lacks the update of site 1, and the others lack its sums."""
    leader = Leader(6, max_group_size=2)
    leader.set_fields([1], **SLOW_LINK)
    leader.run_until(-60)
    leader.announce_updates()
    plan = leader.run_until(0)
    assert list(plan.owner_weights) == [4, 0, 4, 4, 4, 4]
    plan_id = compute_plan_id(leader.merge_id, plan.owner_weights, ())
    for index in (0, 2, 3, 4):
        inputs = {4 - index: 0} if index in (0, 4) else {}
        partial_sums = {source: 100 * (source == 5) for source in (0, 2, 3, 4, 5) if source != index}
        leader.set_fields([index], merge=MergeProgress(plan_id, inputs, partial_sums, {}))
    leader.set_fields([5], merge=MergeProgress(plan_id, {1: 100}, {}, dict.fromkeys((0, 2, 3, 4), 100)))
    leader.set_fields([1], upload_remaining_fraction=1.0, upload_seconds_left=900)
    return leader


def test_slow_upload_to_a_sole_owner_is_dropped_after_three_failure_timeouts():
    leader = create_leader_with_ambiguous_upload()
    leader.run_until(15)
    assert leader.listed_indices == ALL[:6]
    leader.run_until(16)
    assert (leader.listed_indices, get_reason(leader, 1)) == ([0, 2, 3, 4, 5], ExclusionReason.UPLOAD_TOO_SLOW)


def test_exemption_of_an_upload_to_a_sole_owner_does_not_raise_its_cutoff():
    leader = create_leader_with_ambiguous_upload()
    leader.set_fields([1], upload_seconds_left=0.0)
    leader.run_until(14)
    leader.links = dict.fromkeys(range(1, 5), lambda now: LinkActivity(now, False, ()))
    leader.set_fields([1], link_delay_seconds=2.0)
    leader.run_until(35)
    assert leader.listed_indices == ALL[:6]
    leader.run_until(36)
    assert leader.listed_indices == [0, 2, 3, 4, 5]


def test_result_is_proposed_once_two_members_have_it():
    leader, model = create_sealed_leader(), ModelId(b"model", b"manifest")
    leader.set_fields([1], merge_result=MergeResult(leader.merge_id, model))
    leader.set_fields([2], merge_result=MergeResult(b"another list", model))
    assert leader.run_until(1).model is None
    leader.set_fields([3], merge_result=MergeResult(leader.merge_id, model))
    assert leader.run_until(2).model == model


@pytest.mark.parametrize(("reporters", "is_resigning"), [([1, 2, 3], False), ([1, 2, 3, 4], True)])
def test_leader_resigns_if_a_third_of_the_members_keep_reporting_its_delay(reporters, is_resigning):
    leader = Leader()
    leader.set_fields(reporters, silent_members=(0,))
    assert leader.run_until(-90).resignation_reason is None
    assert (leader.run_until(-89).resignation_reason is not None) == is_resigning


def test_new_leader_continues_the_sealed_list_with_its_reasons():
    leader = Leader(3)
    run_uploads(leader, 1, {2: 100})
    plan = leader.planner.plan
    leader.planner = leader.create_planner()
    directive = Directive(
        None, 1, plan.owner_weights, plan.excluded_owners, plan.updates, drop_reasons=plan.drop_reasons
    )
    leader.planner.adopt_directive(directive, leader.deadline, leader.now)
    assert leader.run_until(2) == plan
    assert get_reason(leader, 2) == ExclusionReason.UPLOAD_TOO_SLOW


@pytest.mark.parametrize(
    ("seconds_left", "download_seconds", "is_extended"),
    [(99, 290, False), (99, 540, True), (700, 540, False), (99, 6000, False), (None, None, False)],
)
def test_deadline_is_extended_only_for_a_peer_that_needs_it_to_catch_up(seconds_left, download_seconds, is_extended):
    leader = Leader(3)
    leader.announce_updates([0, 1])
    leader.set_fields([2], catch_up_seconds_left=seconds_left, model_download_seconds=download_seconds)
    leader.set_fields([2], is_catching_up=True, is_link_too_slow=(download_seconds or 0) > 660)
    plan = leader.run_until(5)
    assert (plan.extended_deadline, len(plan.updates)) == ((5, 0) if is_extended else (None, 2))
    leader.set_fields([2], is_catching_up=False)
    assert len(leader.run_until(6).updates) == 2
    assert len(leader.planner.awaited_keys) == is_extended


@pytest.mark.parametrize(
    ("close_early", "signed_count", "submitting_indices", "end_time", "expected_owners"),
    [(True, 9, [9], -50, (9,)), (True, 8, [9], -50, ()), (False, 9, [9], -50, ()), (False, 9, [9], -1, (9,))],
    ids=["last_site", "another_site_still_trains", "distant_deadline", "close_deadline"],
)
def test_chunks_of_the_last_site_move_while_it_submits(
    close_early, signed_count, submitting_indices, end_time, expected_owners
):
    leader = Leader(close_early=close_early)
    leader.announce_updates(range(signed_count))
    leader.set_fields(submitting_indices, is_receiving_update=True, **RUNNING_UPLOAD)
    plan = leader.run_until(end_time)
    assert (plan.updates, plan.excluded_owners) == ((), expected_owners)


@pytest.mark.parametrize(("link_rate", "expected_owners"), [(None, (2,)), (125e6, (2, 1))])
def test_lagging_owner_keeps_its_chunks_among_many_peers_on_one_machine(link_rate, expected_owners):
    members = MemberSet([create_member(index) for index in range(130)], max_group_size=64)
    sites = dict.fromkeys(range(130), SimpleNamespace(link_bytes_per_second=link_rate))
    owners = Owners(members, bytes([4]) * 130).move_chunks({1: 5.0, 2: math.inf}, sites, 20_000_000, {})
    assert owners.excluded == expected_owners


@pytest.mark.parametrize(("reporters", "expected_indices"), [([], [0, 1]), ([1, 2], [0, 1, 2])])
def test_leader_that_is_reported_as_delayed_drops_no_other_upload(reporters, expected_indices):
    leader = Leader(3)
    leader.set_fields(reporters, silent_members=(0,))
    assert run_uploads(leader, 40, {2: 500}) == expected_indices
