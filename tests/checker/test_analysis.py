"""Each check fails on a history that is doctored in one respect, and the undoctored history passes."""

import time
from dataclasses import asdict, replace
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from checker.__main__ import select_scenarios
from checker.analysis import analyze_events
from checker.analysis.inclusion import drop_unmergeable_groups, may_end_wait
from checker.faults import LINK_SCENARIOS
from checker.history import Clock, Recorder, find_histories, read_events
from checker.machine import digest_entry, digest_json
from checker.settings import Settings
from checker.workload import Workload, hash_bytes, hash_model
from harness import HarnessError
from harness.reference_merge import merge_model

SITES = ["site-0000", "site-0001", "site-0002"]
OUTSIDER = "site-0003"
LAST_ROUND = 8
SETTINGS = Settings(hosts=["127.0.0.1"], peer_count=3, parameter_count=30, interval_seconds=10)


class History:
    """Round r is proposed at time 100 + 10r - 1 and reported at 100 + 10r."""

    def __init__(self, is_merged=lambda round_number, site: True, compression="lossless"):
        self.compression = compression
        settings = replace(SETTINGS, study_lines=[f'compression = "{compression}"'])
        self.events, self.entries, self.is_merged = [], [], is_merged
        self.workload = Workload(SETTINGS.seed, SETTINGS.parameter_count)
        self.model = self.workload.generate_tensors(0)
        self.add("agent", 0, settings=asdict(settings), scenarios=[], settings_change_count=0)
        for index, site in enumerate([*SITES, OUTSIDER]):
            self.add("site", 0, index=index, name=site, fingerprint=f"key-{index}")
        for round_number in range(LAST_ROUND + 1):
            self.add_round(round_number)
        self.add_submission(SITES[0], 1, 999, 125, kind="stale", status=409)
        self.add("shared_memory", 125, site=SITES[0])
        self.add("finish", 185)
        for site in SITES:
            self.add_disk(site, 190, LAST_ROUND)

    def add(self, event_type, time, **fields):
        self.events.append({"type": event_type, "host": 0, "time": time, **fields})
        return self.events[-1]

    def find(self, event_type, **fields):
        return [event for event in self.events if event["type"] == event_type and fields.items() <= event.items()]

    def add_submission(self, site, round_number, seed, time, kind="valid", status=202):
        update_hash = hash_bytes(self.workload.encode_update(seed))
        base_hash = self.entries[round_number - 1]["model_hash"]
        fields = {"site": site, "update_hash": update_hash[:16]}
        details = {"round": round_number, "kind": kind, "base_model_hash": base_hash[:16], "sample_count": seed}
        self.add("submit", time, seed=seed, **fields, **details)
        self.add(
            "answer",
            time + 0.1,
            status=status,
            error=None if status == 202 else "stale_round",
            seconds_left=3,
            **fields,
        )
        return {
            "member": site,
            "update_hash": update_hash,
            "base_model_hash": base_hash,
            "sample_count": seed,
            "group": 0,
            "distance": 1.0,
        }

    def add_round(self, round_number):
        time = 100 + 10 * round_number
        seeds = [10 * round_number + index for index in range(3)] if round_number else []
        updates = [self.add_submission(SITES[seed % 10], round_number, seed, time - 5) for seed in seeds]
        excluded = [
            {"member": site, "reason": "offline"} for site in SITES if seeds and not self.is_merged(round_number, site)
        ]
        updates = [update for update in updates if self.is_merged(round_number, update["member"])]
        seeds = [update["sample_count"] for update in updates]
        entry = {
            "round": round_number,
            "entry_hash": hash_bytes(b"%d" % round_number),
            "parent_hash": self.entries[-1]["entry_hash"] if self.entries else None,
            "proposed_at": datetime.fromtimestamp(time - 1, UTC).isoformat(),
            "updates": updates,
            **{"leader": SITES[round_number % 3], "members": SITES, "next_members": SITES, "voters": SITES[:2]},
            **{"excluded": excluded, "excluded_updates": [], "changes": [], "new_incarnations": [], "merge": "mean"},
            "compression": self.compression,
        }
        if seeds:
            self.model = merge_model(entry, self.model, [self.workload.generate_tensors(seed) for seed in seeds])
        entry["model_hash"] = hash_model(self.model)
        self.entries.append(entry)
        self.add("entry", time, entry=entry)
        for site in SITES:
            fields = {"site": site, "round": round_number, "model_hash": entry["model_hash"][:16]}
            self.add("report", time, digest=digest_entry(entry), entry_hash=entry["entry_hash"][:16], **fields)
            self.add("model", time + 1, **fields)
            rounds = {"committed_round": round_number, "model_round": round_number, "training": {}}
            self.add(
                "status", time + 1, site=site, state="ready", voting=True, members_digest=digest_json(SITES), **rounds
            )

    def add_disk(self, site, time, committed_round, accepted=None, model_round=None):
        entries = self.entries[: (committed_round if model_round is None else model_round) + 1]
        model_hashes = [entry["model_hash"][:16] for entry in entries]
        fields = {"entry_hash": self.entries[committed_round]["entry_hash"], "model_hashes": model_hashes}
        self.add("disk", time, site=site, committed_round=committed_round, accepted=accepted, **fields)

    def add_fault(self, sites, start_time, end_time, kind="partition"):
        self.add(
            "fault", start_time, id=start_time, kind=kind, sites=sites, groups=[sites] if kind == "partition" else []
        )
        self.add("heal", end_time, id=start_time)

    def add_change(self, round_number, change):
        """Apply an approved change with that round."""
        self.entries[round_number]["changes"] = [change]
        fields = {"kind": change["type"], "old": change.get("member"), "new": None, "settings": change.get("settings")}
        self.add("propose", 101, site=SITES[0], **fields)
        self.add("approve", 102, sites=SITES)

    def remove_observations(self, site, start_time, end_time):
        self.events = [
            event
            for event in self.events
            if not (event["type"] in ("report", "model", "status") and event["site"] == site)
            or not start_time < event["time"] < end_time
        ]

    def delay_events(self, start_time, delay_seconds):
        for event in self.events:
            event["time"] += delay_seconds if event["time"] > start_time else 0

    def get_failed_checks(self, external_windows=None):
        return {violation.check for violation in analyze_events(self.events, external_windows).violations}


@pytest.fixture
def history():
    return History()


def test_correct_history_passes(history):
    report = analyze_events(history.events)
    assert report.violations == []
    assert report.coverage["merges recomputed"] == LAST_ROUND


@pytest.mark.parametrize(
    ("expected_check", "event_type", "selection", "changes"),
    [
        ("fork", "report", {"round": 3}, {"model_hash": "0" * 16}),
        ("fork", "report", {"round": 3}, {"entry_hash": "0" * 16}),
        ("fork", "report", {"round": 3}, {"digest": "0" * 16}),
        ("fork", "disk", {}, {"entry_hash": "0" * 64}),
        ("model_bytes", "model", {"round": 3}, {"model_hash": "0" * 16}),
        ("status_members", "status", {"committed_round": 3}, {"members_digest": digest_json(SITES[:2])}),
        ("listed_update", "submit", {"round": 3}, {"round": 2}),
        ("listed_update", "submit", {"round": 3}, {"base_model_hash": "0" * 16}),
        ("listed_update", "submit", {"round": 3}, {"sample_count": 1}),
        ("listed_update", "submit", {"round": 3}, {"site": OUTSIDER}),
        ("listed_update", "answer", {"status": 202}, {"status": 503}),
        ("merge", "submit", {"round": 3}, {"seed": 12345}),
        ("bad_accepted", "answer", {"status": 409}, {"status": 202}),
        ("valid_refused", "answer", {"status": 202}, {"status": 422, "error": "invalid_update"}),
        ("final_state", "status", {"committed_round": LAST_ROUND}, {"voting": False}),
        ("final_state", "status", {"committed_round": LAST_ROUND}, {"model_round": 2}),
        ("status_settings", "status", {"committed_round": 3}, {"training": {"revision": 1}}),
        ("vacuous", "shared_memory", {}, {"type": "ignored"}),
        ("vacuous", "agent", {}, {"scenarios": ["audit"]}),
        ("vacuous", "agent", {}, {"scenarios": ["clone"]}),
        ("vacuous", "agent", {}, {"scenarios": ["settings"]}),
        ("vacuous", "agent", {}, {"settings_change_count": 1}),
        ("vacuous", "agent", {}, {"reverts_model": True}),
        ("vacuous", "agent", {}, {"replaces_disks": True}),
    ],
)
def test_changed_event_fails(history, expected_check, event_type, selection, changes):
    history.find(event_type, **selection)[-1].update(changes)
    assert expected_check in history.get_failed_checks()


@pytest.mark.parametrize(
    ("expected_check", "changes"),
    [
        ("chain", {"parent_hash": "0" * 64}),
        ("membership", {"members": SITES[:2]}),
        ("membership", {"next_members": [*SITES, OUTSIDER]}),
        ("certificate", {"voters": [SITES[0], OUTSIDER]}),
        ("certificate", {"leader": OUTSIDER}),
        ("merge", {"updates": []}),
        ("listed_update", {"excluded": [{"member": SITES[0], "reason": "deadline_missed"}]}),
    ],
)
def test_changed_entry_fails(history, expected_check, changes):
    history.entries[3].update(changes)
    assert expected_check in history.get_failed_checks()


@pytest.mark.parametrize(
    ("expected_check", "event_type", "fields"),
    [
        ("peer_error", "error", {"site": SITES[0], "message": "the peer exited by itself"}),
        ("outcome", "outcome", {"site": SITES[0], "round": 3, "state": "excluded"}),
        ("outcome", "outcome", {"site": OUTSIDER, "round": 3, "state": "merged"}),
        ("outcome", "outcome", {"site": SITES[0], "round": 3, "state": "pending"}),
        ("repeat_refused", "repeat", {"site": SITES[0], "error": "conflicting_update"}),
        ("pruned", "pruned", {"site": SITES[0], "round": 0}),
        ("model_bytes", "export", {"site": SITES[0], "round": 3, "model_hash": "0" * 16}),
        ("batch", "batch", {"joiners": [OUTSIDER], "leavers": []}),
    ],
)
def test_additional_event_fails(history, expected_check, event_type, fields):
    history.add(event_type, 135, **fields)
    assert history.get_failed_checks() == {expected_check}


def test_unlisted_update_in_model_fails(history):
    history.entries[3]["updates"].pop()
    assert history.get_failed_checks() == {"merge", "silent_exclusion"}
    history.entries[3]["excluded"] = [{"member": SITES[2], "reason": "deadline_missed"}]
    assert history.get_failed_checks() == {"merge"}


def test_unsubmitted_update_fails(history):
    history.entries[3]["updates"][0]["update_hash"] = "0" * 64
    assert history.get_failed_checks() == {"listed_update"}


def test_unrecorded_update_does_not_fail_later_merges():
    history = History(compression="int8")
    history.entries[3]["updates"][0]["update_hash"] = "0" * 64
    assert history.get_failed_checks() == {"listed_update"}
    assert analyze_events(history.events).coverage["merges recomputed"] == 2


@pytest.mark.parametrize(
    ("study_lines", "lost_round", "expected_checks"),
    [
        ([], 2, {"final_copies"}),
        (["retention.keep_last=2", "retention.keep_every=2"], 2, {"final_copies"}),
        (["retention.keep_last=2", "retention.keep_every=2"], 3, set()),
    ],
)
def test_replaced_disks_must_not_lose_retained_model(history, study_lines, lost_round, expected_checks):
    history.find("agent")[0]["settings"]["study_lines"] = study_lines
    for round_number, site in enumerate(SITES[:2], start=5):
        history.add("disk_loss", 95 + 10 * round_number, site=site, kind="wipe")
        history.entries[round_number]["new_incarnations"] = [site]
        history.find("disk", site=site)[0]["model_hashes"].pop(lost_round)
    assert history.get_failed_checks() == expected_checks


@pytest.mark.parametrize(("round_number", "expected_checks"), [(2, set()), (4, {"pruned"})])
def test_wider_retention_applies_to_later_models(history, round_number, expected_checks):
    history.find("agent")[0]["settings"]["study_lines"] = ["retention.keep_last=1"]
    history.add_change(3, {"type": "set", "settings": {"retention.keep_last": 9}})
    history.add("pruned", 175, site=SITES[0], round=round_number)
    assert history.get_failed_checks() == expected_checks


@pytest.mark.parametrize(
    ("contents", "is_valid"),
    [
        (("trained", "trained", "counter"), True),
        (("counter", "counter", "counter"), True),
        (("vectors", "vectors", "counter"), True),
        (("trained", "vectors", "vectors"), False),
        (("vectors", "counter", "counter"), False),
    ],
)
def test_model_has_no_contributor_or_min_updates(history, contents, is_valid):
    for submission, content in zip(history.find("submit", round=3), contents, strict=True):
        submission["content"] = content
    assert ("contribution" not in history.get_failed_checks()) == is_valid


@pytest.mark.parametrize(
    ("factor", "previous_reason", "is_valid"),
    [(2, "repeated_update", True), (13, "repeated_update", False), (2, "offline", False)],
)
def test_update_is_reweighted_only_after_repeated_updates(history, factor, previous_reason, is_valid):
    history.entries[2]["excluded"] = [{"member": OUTSIDER, "reason": previous_reason}]
    update = history.entries[3]["updates"][0]
    update |= {"reported_sample_count": update["sample_count"], "sample_count": factor * update["sample_count"]}
    assert ("listed_update" not in history.get_failed_checks()) == is_valid


@pytest.mark.parametrize(
    ("factor", "was_reweighted", "is_valid"),
    [(12, False, True), (16, False, False), (1, True, False), (16, True, True), (68, True, True), (69, True, False)],
)
def test_weight_factor_exceeds_12_only_after_a_failed_reweighting(factor, was_reweighted, is_valid):
    history = History(is_merged=lambda round_number, site: round_number != 2)
    refused = history.entries[2]
    refused["excluded"] = [{"member": site, "reason": "repeated_update"} for site in SITES]
    fields = {"sample_count": 5} | ({"reported_sample_count": 1} if was_reweighted else {})
    refused["excluded_updates"] = [update | fields for update in history.entries[1]["updates"]]
    update = history.entries[3]["updates"][0]
    update |= {"reported_sample_count": update["sample_count"], "sample_count": factor * update["sample_count"]}
    assert ("listed_update" not in history.get_failed_checks()) == is_valid


def test_turning_secure_aggregation_off_needs_every_member(history):
    history.add_change(LAST_ROUND - 1, {"type": "set", "settings": {"secure_aggregation": True}})
    history.add_change(LAST_ROUND, {"type": "set", "settings": {"secure_aggregation": False}})
    assert "approval" not in history.get_failed_checks()
    for approval in history.find("approve"):
        approval["sites"] = SITES[:2]
    violations = analyze_events(history.events).violations
    assert [violation.time for violation in violations if violation.check == "approval"] == [180]


def test_round_below_min_updates_fails(history):
    history.find("agent")[0]["settings"]["study_lines"] = ["min_updates=4"]
    assert history.get_failed_checks() == {"min_updates"}


def test_accepted_non_member_update_fails(history):
    history.add_submission(OUTSIDER, 3, 777, 126)
    assert history.get_failed_checks() == {"bad_accepted"}


def test_second_update_is_acceptable_only_after_restart(history):
    history.add_submission(SITES[0], 3, 777, 128)
    assert history.get_failed_checks() == {"conflict_accepted"}
    history.add("start", 127, site=SITES[0])
    assert history.get_failed_checks() == set()


@pytest.mark.parametrize(
    ("times", "faults", "is_conflict"),
    [
        pytest.param([123, 124], [(0, "stored_chunk", 123.5), (0, "copied_chunk", 124.5)], False, id="two withdrawals"),
        pytest.param([123], [], True, id="no bit flip"),
        pytest.param([123], [(0, "stored_chunk", 122)], True, id="flip before the submission"),
        pytest.param([123], [(0, "stored_chunk", 128.5)], True, id="flip after the second answer"),
        pytest.param([123], [(1, "stored_chunk", 123.5)], True, id="flip at another site"),
        pytest.param([123], [(0, "partial_sum", 123.5)], True, id="flip in another buffer"),
        pytest.param([123, 124], [(0, "stored_chunk", 124.01)], True, id="more withdrawals than bit flips"),
        pytest.param([128], [(0, "stored_chunk", 127.5)], True, id="first update is merged"),
    ],
)
def test_each_withdrawn_update_needs_its_own_bit_flip(history, times, faults, is_conflict):
    history.add("fault", 121, id=1, kind="wrong_values", sites=[SITES[0]], groups=[])
    history.add("heal", 129, id=1)
    for site_index, kind, fault_time in faults:
        history.add("compute_fault", fault_time, site=SITES[site_index], kind=kind, start_time=fault_time - 0.02)
    for submit_time in times:
        history.add_submission(SITES[0], 3, 700 + submit_time, submit_time)
    history.events.sort(key=lambda event: event["time"])
    assert ("conflict_accepted" in history.get_failed_checks()) == is_conflict


@pytest.mark.parametrize("submission_count", [1, 2])
def test_wrong_kernel_explains_one_withdrawal_of_a_masked_update(history, submission_count):
    history.find("agent")[0]["settings"]["study_lines"] = ["secure_aggregation=true"]
    history.add("compute_fault", 129, site=SITES[0], kind="encoding_kernel", start_time=121)
    for index in range(submission_count):
        history.add_submission(SITES[0], 3, 700 + index, 122 + index)
    history.events.sort(key=lambda event: event["time"])
    assert ("conflict_accepted" in history.get_failed_checks()) == (submission_count > 1)


def test_first_merge_needs_min_first_updates(history):
    history.find("agent")[0]["settings"]["study_lines"] = [f"min_first_updates={len(SITES)}"]
    history.entries[2]["updates"].pop()
    assert "min_updates" not in history.get_failed_checks()
    history.entries[1]["updates"].pop()
    assert "min_updates" in history.get_failed_checks()


@pytest.mark.parametrize(
    ("compression", "code_bits", "matrix_distance", "is_violation"),
    [("int8", 7, 0.3, False), ("int8", 7, 0.5, True), ("int8", 3, 0.3, True), ("int4", 7, 0.3, True)],
)
def test_narrow_update_must_keep_the_error_limit(compression, code_bits, matrix_distance, is_violation):
    history = History(compression=compression)
    for update in history.entries[3]["updates"]:
        update["matrix_distance"] = 1.0
    history.entries[3]["updates"][0] |= {"code_bits": code_bits, "matrix_distance": matrix_distance}
    assert ("narrow_error" in history.get_failed_checks()) == is_violation


def test_change_needs_majority_of_approvals(history):
    change = {"type": "add", "member": OUTSIDER, "fingerprint": "key-3"}
    history.entries[LAST_ROUND].update(changes=[change], next_members=[*SITES, OUTSIDER])
    history.add("propose", 150, site=SITES[0], kind="add", old=None, new=OUTSIDER)
    assert history.get_failed_checks() == {"approval", "status_members"}
    history.add("approve", 151, sites=[SITES[1]])
    assert history.get_failed_checks() == {"status_members"}


@pytest.mark.parametrize(
    ("accepted_round", "model_round", "expected_checks"),
    [(3, 3, set()), (3, 2, {"model_durability"}), (None, 3, {"entry_durability"}), (4, 3, {"entry_durability"})],
)
def test_reported_round_needs_majority_of_disks(history, accepted_round, model_round, expected_checks):
    history.add_disk(SITES[0], 131, 3)
    history.add_disk(SITES[1], 131, 2, accepted_round and history.entries[accepted_round], model_round)
    history.add_disk(SITES[2], 131, 2)
    assert history.get_failed_checks() == expected_checks


@pytest.mark.parametrize(("wipe_time", "expected_checks"), [(130.5, set()), (125, {"entry_durability"})])
def test_wipe_excuses_only_earlier_rounds(history, wipe_time, expected_checks):
    history.add("disk_loss", wipe_time, site=SITES[1], kind="wipe")
    history.entries[4 if wipe_time > 130 else 3]["new_incarnations"] = [SITES[1]]
    history.add_disk(SITES[1], 131, 2, model_round=3)
    history.add_disk(SITES[2], 131, 2)
    assert history.get_failed_checks() == expected_checks


def test_wiped_member_votes_only_after_its_incarnation_is_recorded(history):
    history.add("disk_loss", 125, site=SITES[1], kind="wipe")
    history.entries[4].update(new_incarnations=[SITES[1]], voters=[SITES[0], SITES[2]])
    assert history.get_failed_checks() == {"unrecorded_voter"}
    history.entries[3]["voters"] = [SITES[0], SITES[2]]
    assert history.get_failed_checks() == set()


def test_permanent_leader_fails(history):
    for entry in history.entries:
        entry["leader"] = SITES[0]
    assert history.get_failed_checks() == {"rotation"}


def test_commit_gap_counts_for_overlapping_fault(history):
    history.delay_events(132, 7)
    history.add_fault(SITES[:1], 133, 134, kind="kill")
    figures = analyze_events(history.events).figures
    assert figures["seconds between commits, kill"] == "max 17.00 in 1 rounds"
    assert figures["seconds between commits, no fault"] == "max 10.00 in 6 rounds"


def test_isolated_minority_must_stall(history):
    history.add_fault(SITES[:1], 122, 135)
    assert history.get_failed_checks() == {"minority_commit"}
    history.remove_observations(SITES[0], 122, 135)
    assert history.get_failed_checks() == set()


def test_external_partition_is_checked(history):
    history.find("site", index=0)[0]["host"] = 1
    assert history.get_failed_checks([{"kind": "partition", "hosts": [1], "start": 122, "end": 135}]) == {
        "minority_commit"
    }


@pytest.mark.parametrize(("status", "expected_checks"), [(503, set()), (200, {"minority_answer", "outdated_answer"})])
def test_isolated_minority_must_refuse(history, status, expected_checks):
    history.add_fault(SITES[:1], 112, 144)
    history.remove_observations(SITES[0], 112, 144)
    history.add("latest", 143.5, site=SITES[0], sent_time=143, status=status, round=1)
    assert history.get_failed_checks() == expected_checks


def test_restarted_peer_must_not_answer_with_old_round(history):
    history.add("start", 135, site=SITES[0])
    history.add("latest", 137, site=SITES[0], sent_time=136, status=200, round=2)
    assert history.get_failed_checks() == {"outdated_answer"}


@pytest.mark.parametrize(("current_time", "expected_checks"), [(145, set()), (155, {"slow_recovery"})])
def test_recovery_may_take_three_rounds(history, current_time, expected_checks):
    history.add_fault(SITES[:1], 112, 122)
    history.remove_observations(SITES[0], 112, current_time)
    assert history.get_failed_checks() == expected_checks


@pytest.mark.parametrize(("stopped_count", "expected_checks"), [(1, {"stall"}), (2, set())])
def test_only_majority_loss_excuses_stall(history, stopped_count, expected_checks):
    history.delay_events(132, 100)
    history.add_fault(SITES[:stopped_count], 132, 232, kind="kill")
    assert history.get_failed_checks() == expected_checks


@pytest.mark.parametrize(
    ("change", "expected_check"),
    [
        ({"type": "set", "settings": {"min_updates": 4}}, "min_updates"),
        ({"type": "set", "settings": {"merge": "median"}}, "merge"),
        ({"type": "pause"}, "paused_merge"),
    ],
)
def test_study_change_applies_from_next_round(history, change, expected_check):
    history.add_change(LAST_ROUND, change)
    assert history.get_failed_checks() == set()
    history.add_change(LAST_ROUND - 1, change)
    assert history.get_failed_checks() == {expected_check}


def test_merged_outlier_fails(history):
    history.entries[3]["updates"][0]["distance"] = 1000.0
    assert history.get_failed_checks() == {"outlier"}


def test_exclusion_of_a_near_update_as_an_outlier_fails():
    history = History(lambda round_number, site: (round_number, site) != (3, SITES[0]))
    assert history.get_failed_checks() == set()
    history.entries[3]["excluded"][0]["reason"] = "outlier"
    assert history.get_failed_checks() == {"outlier"}


@pytest.mark.parametrize(("target_round", "expected_checks"), [(LAST_ROUND - 1, set()), (2, {"merge"})])
def test_revert_must_have_the_model_of_its_round(target_round, expected_checks):
    history = History(lambda round_number, site: round_number != LAST_ROUND)
    history.add_change(LAST_ROUND, {"type": "revert", "round": target_round})
    history.find("propose")[0]["target_round"] = target_round
    assert history.get_failed_checks() == expected_checks


def test_settings_that_nobody_proposed_fail(history):
    history.add_change(3, {"type": "set", "settings": {"min_updates": 2}})
    history.find("propose")[0]["settings"] = {"min_updates": 3}
    assert history.get_failed_checks() == {"approval"}


def test_pause_excuses_stall():
    history = History(lambda round_number, site: round_number != 4)
    for answer in history.find("answer")[9:12]:
        answer["seconds_left"] = None
    history.delay_events(132, 100)
    assert history.get_failed_checks() == {"stall"}
    history.add_change(3, {"type": "pause"})
    history.add_change(4, {"type": "resume"})
    assert history.get_failed_checks() == set()


def test_former_member_must_not_learn_later_rounds(history):
    history.add_change(LAST_ROUND, {"type": "remove", "member": SITES[2]})
    assert "former_member" not in history.get_failed_checks()
    history.add_change(LAST_ROUND - 1, {"type": "remove", "member": SITES[2]})
    assert "former_member" in history.get_failed_checks()


@pytest.mark.parametrize(("round_number", "expected_checks"), [(1, set()), (3, {"pruned"})])
def test_only_old_models_may_be_pruned(history, round_number, expected_checks):
    history.find("agent")[0]["settings"]["study_lines"] = ["retention.keep_last=2"]
    history.add("pruned", 135, site=SITES[0], round=round_number)
    assert history.get_failed_checks() == expected_checks


def test_outbound_only_site_leads_only_after_fault(history):
    history.find("agent")[0]["settings"]["outbound_only_period"] = 2
    assert history.get_failed_checks() == {"outbound_leader"}
    history.entries[4]["leader"] = SITES[0]
    history.add_fault(SITES[:1], 162, 163, kind="kill")
    assert history.get_failed_checks() == set()


def test_dropped_timely_updates_fail():
    history = History(lambda round_number, site: site != SITES[round_number % 3])
    assert history.get_failed_checks() == {"inclusion"}
    for answer in history.find("answer"):
        answer["seconds_left"] = -1
    assert history.get_failed_checks() == {"vacuous"}


@pytest.mark.parametrize(
    ("has_change", "late_count", "idle_count", "announced_count", "is_exempt"),
    [
        (True, 2, 0, 0, True),
        (True, 1, 0, 0, False),
        (True, 2, 0, 2, False),
        (False, 2, 0, 0, False),
        (False, 2, 2, 3, True),
        # The round did not wait for the last member.
        (False, 2, 2, 2, False),
        # A late contributor completed `min_updates`.
        (False, 2, 1, 3, False),
    ],
)
def test_round_may_merge_nothing_only_with_too_few_timely_contributors_and_a_cause(
    has_change, late_count, idle_count, announced_count, is_exempt
):
    """`min_updates` is 2. The last three rounds merge nothing. Their first sites are late, and some of those idle."""
    history = History()
    for entry in history.entries[-3:]:
        submissions = history.find("submit", round=entry["round"])
        for submission in submissions[:late_count]:
            history.find("answer", update_hash=submission["update_hash"])[0]["seconds_left"] = -1
        for submission in submissions[:idle_count]:
            submission["content"] = "counter"
        entry["updates"], entry["excluded_updates"] = [], entry["updates"][3 - announced_count :]
        if has_change:
            history.add_change(entry["round"], {"type": "set", "settings": {"training.note": entry["round"]}})
    assert ("inclusion" not in history.get_failed_checks()) == is_exempt


@pytest.mark.parametrize(
    ("merge_round", "seconds", "is_exempt"), [(4, 14, False), (4, 20, True), (3, 20, False), (3, 30, True)]
)
def test_wait_for_contributors_grows_with_the_rounds_since_the_last_merge(merge_round, seconds, is_exempt):
    """Two of three sites have announced an update for round 5, and neither contributes. The interval is 10 s."""
    timeline = SimpleNamespace(
        members={5: {site: site for site in SITES}},
        studies={5: {}},
        entries={number: {"updates": number <= merge_round} for number in range(5)},
        commit_times={4: 0, 5: seconds},
        settings=SETTINGS,
    )
    entry = {"round": 5, "members": SITES, "changes": [], "excluded_updates": [{"member": site} for site in SITES[:2]]}
    assert may_end_wait(timeline, entry, set()) == is_exempt


@pytest.mark.parametrize(
    ("is_secure", "reason", "timely_indices", "expected_indices"),
    [
        (True, "too_few_updates", [0, 4, 1], [1]),
        (True, "too_few_updates", [0, 4, 8, 1], [0, 4, 8, 1]),
        (True, "offline", [0, 4, 1], [0, 4, 1]),
        (False, "too_few_updates", [0, 4, 1], [0, 4, 1]),
    ],
)
def test_only_a_masked_group_with_too_few_contributors_is_exempt(is_secure, reason, timely_indices, expected_indices):
    """20 members form four groups, and the entry excludes the first group."""
    names = [f"site-{index:04d}" for index in range(20)]
    timeline = SimpleNamespace(members={1: {name: name for name in names}}, studies={1: {"max_group_size": 19}})
    excluded = [{"member": name, "reason": reason} for name in names[::4]]
    entry = {"round": 1, "members": names, "secure_aggregation": is_secure, "excluded": excluded}
    submissions = drop_unmergeable_groups(timeline, entry, [{"site": names[index]} for index in timely_indices])
    assert [names.index(submission["site"]) for submission in submissions] == expected_indices


def test_starved_site_fails_while_another_is_disturbed():
    history = History(lambda round_number, site: site != SITES[2])
    history.add_fault(SITES[:1], 101, 184, kind="one_way")
    assert history.get_failed_checks() == {"starved_site"}


@pytest.mark.parametrize("offset_seconds", [7200, -7200])
@pytest.mark.parametrize(("cut_time", "expected_checks"), [(122, {"minority_commit"}), (129.5, set())])
def test_proposal_time_is_corrected_by_leader_clock_offset(history, offset_seconds, cut_time, expected_checks):
    history.add("clock", 115, offset_seconds=offset_seconds)
    history.entries[3]["proposed_at"] = datetime.fromtimestamp(129 + offset_seconds, UTC).isoformat()
    history.add_fault(SITES[:1], cut_time, 135)
    assert history.get_failed_checks() == expected_checks


def test_restarted_agent_ignores_step_of_wall_clock(tmp_path, monkeypatch):
    Clock().restore_boot_time(tmp_path)
    read_wall_time = time.time
    monkeypatch.setattr(time, "time", lambda: read_wall_time() + 7200)
    clock = Clock()
    clock.restore_boot_time(tmp_path)
    assert clock.read_time_and_offset() == pytest.approx((read_wall_time(), 7200), abs=60)


def test_large_run_has_no_link_scenarios():
    assert set(select_scenarios(None, 64)) - set(select_scenarios(None, 200)) == set(LINK_SCENARIOS)
    with pytest.raises(HarnessError, match="--faults split needs at most 64 --peers"):
        select_scenarios("kill,split", 200)


def test_history_without_disks_is_vacuous(history):
    history.events = [event for event in history.events if event["type"] != "disk"]
    assert history.get_failed_checks() == {"vacuous"}


def test_history_of_killed_agent_is_readable(tmp_path):
    recorder = Recorder(tmp_path, 0)
    recorder.record("start", site=SITES[0])
    recorder.record("start", site=SITES[1])
    [path] = find_histories([tmp_path])
    unfinished_content = path.read_bytes()
    recorder.file.close()
    path.write_bytes(unfinished_content[:-8])
    assert [event["site"] for event in read_events([path])] == SITES[:1]


@pytest.mark.parametrize("holder_count", [1, 2])
def test_models_on_a_minority_after_a_change_of_the_members_fail(history, holder_count):
    model_hashes = [entry["model_hash"][:16] for entry in history.entries]
    holdings = {site: model_hashes[int(site not in SITES[:holder_count]) :] for site in SITES}
    history.add("handover", 131, round=3, model_hashes=holdings)
    assert history.get_failed_checks() == ({"handover_copies"} if holder_count == 1 else set())


def test_wrong_pooled_total_fails(history):
    history.add("statistic", 131, site=SITES[0], index=0, is_correct=False)
    assert history.get_failed_checks() == {"statistic"}
