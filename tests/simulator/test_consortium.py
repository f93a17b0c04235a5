"""The supervisor creates studies and follows the members under seeded faults, and the checks notice planted bugs."""

import pytest

from simulator.consortium.scenario import ConsortiumScenario
from simulator.runner import run_seeds
from swarmledger.consortium import drafts, membership
from swarmledger.site import studies

pytestmark = pytest.mark.slow

MIXED_SEED = 4
"""A study removes a site in it."""


def find_first_invariant(seeds):
    return next(filter(None, (result.invariant for result in run_seeds(seeds, is_consortium=True))), None)


@pytest.mark.parametrize("first_seed", range(0, 30, 5))
def test_range_of_schedules_passes(first_seed):
    results = run_seeds(range(first_seed, first_seed + 5), is_consortium=True)
    assert [(result.seed, result.message) for result in results if result.invariant] == []


def test_schedule_with_a_secure_sweep_passes():
    result = next(result for result in run_seeds(range(30), is_consortium=True) if result.counters["secure sweeps"])
    assert result.invariant is None, result.message
    assert result.counters["secure merges"]


def test_schedules_pass_and_are_reproducible():
    results = list(run_seeds([421, 45, 1, 1], is_consortium=True))
    assert [result.message for result in results if result.invariant] == []
    assert results[2].checksum == results[3].checksum
    for counter in ("faults between two writes", "recorded incarnations", "proposals of studies"):
        assert sum(result.counters[counter] for result in results) > 0, counter


@pytest.mark.parametrize(("consortium_version", "study_version"), [(5, 5), (5, 6), (6, 5)])
def test_schedule_passes_with_each_mix_of_formats(monkeypatch, consortium_version, study_version):
    monkeypatch.setattr(ConsortiumScenario, "consortium_format_version", consortium_version)
    monkeypatch.setattr(ConsortiumScenario, "study_format_version", study_version)
    (result,) = run_seeds([MIXED_SEED], is_consortium=True)
    assert result.invariant is None, result.message
    assert result.counters["removals from studies"]


def test_recreated_directory_that_inherits_its_incarnation_is_found(monkeypatch):
    install_genesis = studies.install_genesis

    def install_trusted_directory(site, draft_content, genesis, incarnation, **options):
        if not studies.has_database(path := site.studies_path / genesis.settings.name):
            studies.initialize_data_directory(studies.LocalDisk(path / "data"), site.read_public_key(), incarnation)
        monkeypatch.setattr(studies, "mark_restored", lambda _: None)
        install_genesis(site, draft_content, genesis, incarnation, **options)

    monkeypatch.setattr(studies, "install_genesis", install_trusted_directory)
    assert find_first_invariant(range(20)) == "lost_vote"


def test_draft_for_an_uninvited_site_is_found(monkeypatch):
    serve_draft = drafts.DraftStore.serve_draft
    monkeypatch.setattr(
        drafts.DraftStore, "serve_draft", lambda store, _, request: serve_draft(store, store._root.key, request)
    )
    assert find_first_invariant(range(20)) == "isolation"


def test_study_that_ignores_a_removal_is_found(monkeypatch):
    monkeypatch.setattr(membership, "list_removed_members", lambda *_: [])
    monkeypatch.setattr("simulator.consortium.scenario._STEP_TIMEOUT_SECONDS", 40)
    result = next(result for result in run_seeds(range(4, 24), is_consortium=True) if result.invariant)
    assert result.invariant == "stall" and "has the members" in result.message
