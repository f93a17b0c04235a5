"""`keep_best` retains the model that `log --best` names, and few others."""

import itertools
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from swarmledger.ledger import keep_best, ranking
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, Revert, SetSettings
from swarmledger.ledger.history import History, Snapshot
from swarmledger.ledger.keep_best import MAX_SCORE_TIMEOUT_MERGES, SCORE_TIMEOUT_MERGES
from swarmledger.ledger.ranking import Candidate, find_best_candidate, find_winner, is_outranked
from swarmledger.ledger.settings import KeepBest, Retention
from swarmledger.ledger.views import describe_best_round
from tests.ledger.builders import SITE_COUNT, Study
from tests.ledger.test_format_3_keep_best import commit_evaluations
from tests.ledger.test_retention import KEEP_BEST, commit_round


def commit_rounds(study, round_count, *aucs):
    """Return the retained rounds whose scores cannot be corrected in time anymore."""
    for _ in range(round_count):
        rounds = commit_round(study, *aucs)
    return [number for number in rounds if number < study.state.round - SCORE_TIMEOUT_MERGES]


def find_best_round(study):
    return study.history.scoreboard.find_best_round("auc", "max")


def test_fully_scored_model_is_pruned_after_the_timeout():
    study = Study(2, retention={"keep_best": KEEP_BEST})
    for auc in (0.5, 0.9, 0.7):
        commit_round(study, auc, auc)
    assert commit_rounds(study, SCORE_TIMEOUT_MERGES, 0.6, 0.6) == [1]
    assert len(study.history.retained.model_hashes) == SCORE_TIMEOUT_MERGES + 2


@pytest.mark.parametrize(("corrected_round", "auc"), [(0, 1.0), (1, 0.1)])
def test_correction_within_the_timeout_finds_the_best_model_retained(corrected_round, auc):
    study = Study(2, retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.7, 0.7)
    commit_round(study, 0.9, 0.9)
    commit_rounds(study, SCORE_TIMEOUT_MERGES - 2, 0.5, 0.5)
    evaluations = tuple(study.create_evaluation(index, corrected_round, auc=auc) for index in range(2))
    commit_round(study, 0.5, 0.5, evaluations=evaluations)
    assert commit_rounds(study, 5, 0.5, 0.5) == [0] == [find_best_round(study)]


def test_correction_after_the_timeout_finds_the_best_model_retained():
    study = Study(2, retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.7, 0.7)
    commit_round(study, 0.9, 0.9)
    commit_rounds(study, SCORE_TIMEOUT_MERGES, 0.5, 0.5)
    evaluations = tuple(study.create_evaluation(index, 0, auc=1.0) for index in range(2))
    commit_round(study, 0.5, 0.5, evaluations=evaluations)
    best = describe_best_round(study.history, study.history.scoreboard, "auc", "max")
    assert (best["round"], best["better_pruned_round"]) == (1, 0)
    assert best["round"] in study.history.retained.model_hashes


@pytest.mark.parametrize(
    "policy", [None, KeepBest("auc", "max", 2), KeepBest("loss", "min")], ids=["unchanged", "count", "metric"]
)
@pytest.mark.parametrize("is_order_reversed", [False, True])
def test_wait_survives_a_change_of_the_policy_and_any_order_of_scores(policy, is_order_reversed):
    study = Study(2, retention={"keep_best": KEEP_BEST})
    for index in range(60):
        # Site 1 never scores the model of round 10, but one other in every fifth round.
        scored_round = study.state.round if is_order_reversed else index // 10
        evaluations = (study.create_evaluation(1, scored_round, auc=0.6, loss=1.0),) if index % 5 == 1 else ()
        commit_round(study, 0.5 if study.state.round == 10 else 0.6, evaluations=evaluations)
        if policy and index == 38:
            study.commit_change(SetSettings({"retention": Retention(keep_best=policy)}))
    assert 10 in study.history.retained.model_hashes


def test_wait_covers_the_rounds_before_keep_best_was_set():
    study = Study(2)
    commit_round(study, 0.5, None)
    commit_rounds(study, 30, 0.6, 0.6)
    study.commit_change(SetSettings({"retention": Retention(keep_best=KeepBest("auc", "max"))}))
    assert 0 in study.history.retained.model_hashes and 2 not in study.history.retained.model_hashes


@pytest.mark.parametrize(
    ("second_auc", "timeout_merges"), [(None, SCORE_TIMEOUT_MERGES), (0.5, MAX_SCORE_TIMEOUT_MERGES)]
)
def test_missing_score_is_awaited_longer_from_a_member_that_reports(second_auc, timeout_merges):
    study = Study(2, retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.9, second_auc)
    commit_round(study, 0.1, None)
    commit_rounds(study, timeout_merges - 1, 0.5, second_auc)
    assert 1 in study.history.retained.model_hashes
    assert commit_rounds(study, 1, 0.5, second_auc) == [0]


@pytest.mark.parametrize(("format_version", "is_retained"), [(5, False), (6, True)])
def test_model_that_a_site_scores_after_a_long_outage_is_retained(format_version, is_retained):
    study = Study(2, format_version, retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.8, 0.6)
    commit_round(study, 0.79, None)
    commit_rounds(study, 2 * MAX_SCORE_TIMEOUT_MERGES, 0.5, None)
    commit_round(study, 0.5, 0.5, evaluations=(study.create_evaluation(1, 1, auc=0.9),))
    assert find_best_round(study) == 1 and (1 in commit_rounds(study, 3, 0.5, 0.5)) == is_retained


def test_members_that_stop_reporting_keep_a_bounded_number_of_models(monkeypatch):
    monkeypatch.setattr(keep_best, "MAX_INTERRUPTED_MODEL_COUNT", 3)
    study = Study(6, retention={"keep_best": KEEP_BEST})
    for site_count in range(6, 0, -1):
        commit_round(study, *[site_count / 10] * site_count)
    # Site 0 still reports, and the model that it has yet to score takes the third slot.
    assert commit_rounds(study, 2 * MAX_SCORE_TIMEOUT_MERGES, 0.1) == [0, 4, 5]
    study.commit_change(RemoveMember("site-1", study.keys[1]))
    assert commit_rounds(study, SCORE_TIMEOUT_MERGES + 1, 0.1) == [0, 4]


def test_cycle_of_comparisons_names_and_keeps_the_fully_scored_winner():
    study = Study(5, retention={"keep_best": KEEP_BEST})
    for aucs in ([0.8] * 3 + [0.95] * 2, [0.81] * 3, [0.82] * 3 + [0.6] * 2):
        commit_round(study, *aucs)
    assert 0 in commit_rounds(study, MAX_SCORE_TIMEOUT_MERGES, *[0.5] * 5) and find_best_round(study) == 0


@pytest.mark.parametrize(
    ("first", "second", "expected_rounds", "best_round"),
    [
        ((0.85, 0.85, None), (0.88, 0.88, 0.55), [1], 1),
        ((0.8, 0.8, 0.8), (0.9, None, None), [0, 1], 1),
        ((0.9, None, None), (None, 0.5, None), [0, 1], 0),
    ],
    ids=["more_sites", "fewer_sites", "no_common_site"],
)
def test_only_a_model_with_as_many_sites_displaces_another(first, second, expected_rounds, best_round):
    study = Study(retention={"keep_best": KEEP_BEST})
    commit_round(study, *first)
    commit_round(study, *second)
    # The sites stop reporting, so the model of round 2 awaits their scores.
    assert commit_rounds(study, 2 * SCORE_TIMEOUT_MERGES) == [*expected_rounds, 2]
    assert find_best_round(study) == best_round


def test_revert_to_an_old_periodic_model_finds_the_best_earlier_one_retained():
    study = Study(retention={"keep_every": 5, "keep_best": KEEP_BEST})
    for auc in (0.5, 0.6, 0.5, 0.8, 0.5, 0.5, 0.5):
        commit_round(study, auc, auc, auc)
    assert commit_rounds(study, 2 * MAX_SCORE_TIMEOUT_MERGES, 0.99, 0.99, 0.99)[:5] == [0, 3, 5, 7, 10]
    study.commit_entry(study.create_revert(5))
    commit_evaluations(study, 5, 0.5, 0.5, 0.5)
    assert find_best_round(study) == 3 and 3 in commit_rounds(study, 2 * SCORE_TIMEOUT_MERGES, 0.1, 0.1, 0.1)


@pytest.mark.parametrize("keep_every", [None, 50])
@pytest.mark.parametrize("slope", [1e-3, 0, -1e-3])
def test_retained_models_stay_few_if_sites_often_miss_a_round(slope, keep_every):
    study, generator = Study(8, retention={"keep_every": keep_every, "keep_best": KEEP_BEST}), random.Random(0)
    for index in range(500):
        aucs = [site / 10 + slope * index + generator.gauss(0, 0.01) for site in range(8)]
        rounds = commit_round(study, *(auc if generator.random() < 0.85 else None for auc in aucs))
    decided_rounds = [number for number in rounds if number < 500 - MAX_SCORE_TIMEOUT_MERGES]
    assert len(decided_rounds) <= (40 if keep_every else 10)


def test_comparisons_per_entry_grow_linearly_with_the_count(monkeypatch):
    study, generator, count = Study(1, retention={"keep_best": KEEP_BEST | {"count": 50}}), random.Random(0), 50
    for _ in range(2 * count):
        commit_round(study, generator.random())
    comparisons = []
    monkeypatch.setattr(ranking, "find_winner", lambda *arguments: comparisons.append(1) or find_winner(*arguments))
    assert len(commit_round(study, generator.random())) == count + SCORE_TIMEOUT_MERGES + 1
    assert 0 < len(comparisons) <= 2 * count


SITE_VALUES = st.dictionaries(st.sampled_from([b"a", b"b", b"c"]), st.tuples(st.integers(1, 3), st.integers(0, 4)))


@settings(max_examples=300, deadline=None, derandomize=True, database=None)
@given(st.lists(SITE_VALUES.filter(bool), min_size=1, max_size=5), st.sampled_from(["max", "min"]))
def test_best_candidate_is_independent_of_the_order_and_not_outranked(tables, mode):
    candidates = list(itertools.starmap(Candidate, enumerate(tables)))
    best = find_best_candidate(lambda: candidates, mode)
    assert all(find_best_candidate(order.__iter__, mode) is best for order in itertools.permutations(candidates))
    assert not any(is_outranked(best, other, mode) for other in candidates)
    for candidate in candidates:
        if all(find_winner(candidate, other, mode) is candidate for other in candidates if other is not candidate):
            assert best is candidate
        if candidate.values.keys() > best.values.keys():
            assert find_winner(best, candidate, mode) is best


class RandomStudy(Study):
    """Its sites send only scores that the documented rule still awaits, with timeouts of 3 and 8 merges."""

    TIMEOUT_MERGES, MAX_TIMEOUT_MERGES = 3, 8

    def __init__(self, generator):
        super().__init__(4, retention={"keep_best": KEEP_BEST})
        self.generator, self.spare_indices = generator, list(range(4, SITE_COUNT))
        self.merge_count = 0
        self.merge_counts = {0: 0}
        """By origin round."""
        self.missing_names = {0: {member.name for member in self.state.members}}
        """The sites that have not scored the model, and have been reporting members ever since its merge."""
        self.report_merge_counts = {}

    def commit_step(self):
        kind = self.generator.choices(["merge", "policy", "revert", "members"], [20, 2, 1, 2])[0]
        entry = self.create_merge() if kind == "merge" else getattr(self, f"create_{kind}_change")()
        entry = replace(entry, evaluations=tuple(self.iterate_evaluations()))
        names = {member.key: member.name for member in self.state.members}
        reports = [(item.signer, item.round) for item in entry.evaluations]
        reports += [(item.signer, entry.round - 1) for item in entry.updates if item.base_model_metrics]
        dropped = self.commit_entry(entry)
        self.merge_count += bool(entry.updates)
        for key, round_number in reports:
            self.missing_names[self.history.scoreboard.origin_rounds[round_number]].discard(names[key])
            self.report_merge_counts[names[key]] = self.merge_count
        member_names = {member.name for member in self.state.members}
        for origin_round, missing_names in self.missing_names.items():
            if self.merge_count - self.merge_counts[origin_round] >= self.TIMEOUT_MERGES:
                missing_names &= {
                    name
                    for name, count in self.report_merge_counts.items()
                    if self.merge_count - count < self.TIMEOUT_MERGES and name in member_names
                }
        if entry.updates:
            self.merge_counts[entry.round], self.missing_names[entry.round] = self.merge_count, member_names
        return entry, dropped

    def list_site_indices(self):
        return [self.keys.index(key) for key in self.state.members.keys]

    def draw_metrics(self):
        return {"auc": self.generator.randrange(10) / 10}

    def create_merge(self):
        origin_round, updates = self.history.scoreboard.origin_rounds[-1], []
        is_timely = self.merge_counts[origin_round] == self.merge_count
        scored_keys = self.history.scoreboard.get_values(origin_round, "auc")
        for index in self.list_site_indices():
            has_score = (is_timely or self.keys[index] in scored_keys) and self.generator.random() < 0.7
            metrics, count = self.draw_metrics() if has_score else {}, self.generator.randint(1, 5)
            updates.append(self.create_update(index, base_model_metrics=metrics, sample_count=count))
        return self.create_entry(updates)

    def iterate_evaluations(self):
        for index in self.list_site_indices():
            origin_round = self.generator.choice(list(self.merge_counts)[-self.MAX_TIMEOUT_MERGES :])
            is_missing = self.state.members.get_member(self.keys[index]).name in self.missing_names[origin_round]
            is_timely = is_missing or self.merge_count - self.merge_counts[origin_round] < self.TIMEOUT_MERGES
            if is_timely and self.generator.random() < 0.5:
                yield self.create_evaluation(index, origin_round, self.state.round + 1, **self.draw_metrics())

    def create_change(self, change):
        return self.create_entry(proposals=[self.create_proposal(change)], approvers=self.list_site_indices())

    def create_policy_change(self):
        choose = self.generator.choice
        policy = Retention(choose([None, 1, 5]), choose([None, 4]), KeepBest("auc", "max", choose([1, 2, 3])))
        policy = choose([policy, policy, Retention()])
        is_same = policy == self.state.settings.retention
        return self.create_entry() if is_same else self.create_change(SetSettings({"retention": policy}))

    def create_revert_change(self):
        target_round = self.generator.choice(list(self.history.retained.model_hashes))
        if self.history.model_hashes[target_round] == self.state.model_hash:
            return self.create_entry()
        origin = self.create_revert(self.history.scoreboard.origin_rounds[target_round])
        entry = self.create_change(Revert(target_round, origin.model_hash, origin.manifest_hash))
        return replace(entry, model_hash=origin.model_hash, manifest_hash=origin.manifest_hash)

    def create_members_change(self):
        member = self.generator.choice(list(self.state.members))
        if not self.spare_indices:
            return self.create_entry()
        joiner = self.records[self.spare_indices.pop()]
        changes = [AddMember(joiner), ReplaceMember(member.name, member.key, replace(joiner, name=member.name))]
        changes += [RemoveMember(member.name, member.key)] * (len(self.state.members) > 2)
        return self.create_change(self.generator.choice(changes))


@pytest.mark.parametrize("first_seed", range(0, 120, 30))
def test_best_model_is_retained_whenever_the_scores_come_in_time(first_seed, monkeypatch):
    """A peer that restarts from a snapshot after each entry prunes the same models."""
    monkeypatch.setattr(keep_best, "SCORE_TIMEOUT_MERGES", RandomStudy.TIMEOUT_MERGES)
    monkeypatch.setattr(keep_best, "MAX_SCORE_TIMEOUT_MERGES", RandomStudy.MAX_TIMEOUT_MERGES)
    dropped_count = 0
    for seed in range(first_seed, first_seed + 30):
        study = RandomStudy(random.Random(seed))
        restarted = History(study.genesis)
        for _ in range(50):
            entry, dropped = study.commit_step()
            dropped_count += len(dropped)
            best_round = find_best_round(study)
            assert best_round is None or study.history.model_hashes[best_round] in study.history.retained, seed
            assert restarted.append_entry(entry) == dropped, seed
            snapshot = msgspec.msgpack.decode(restarted.encode_snapshot(), type=Snapshot)
            restarted = History(study.genesis, restarted.rows)
            restarted.restore_snapshot(snapshot, entry)
    assert dropped_count > 500


@pytest.mark.parametrize(("delay_merges", "best_round"), [(SCORE_TIMEOUT_MERGES - 2, 1), (SCORE_TIMEOUT_MERGES + 5, 0)])
def test_first_update_of_a_site_reweights_only_models_that_are_still_awaited(delay_merges, best_round):
    study = Study(retention={"keep_best": KEEP_BEST})
    for round_number, aucs in enumerate([(0.9, 0.9, 0.7), (0.75, 0.75, 0.92)]):
        evaluation = replace(study.create_evaluation(2, round_number, auc=aucs[2]), is_count_stated=False)
        commit_round(study, *aucs[:2], evaluations=(study.signers[2].sign_record(evaluation),))
    commit_rounds(study, delay_merges, 0.1, 0.1)
    study.commit_entry(study.create_entry([study.create_update(2, sample_count=2000)]))
    assert find_best_round(study) == best_round and best_round in study.history.retained.model_hashes
