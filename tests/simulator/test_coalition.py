"""A coalition below the share threshold learns one sum per round and group, that of the decided list, and no more."""

import asyncio
import collections

import pytest

from simulator.faults import FaultInjector
from simulator.schedule import Fault
from swarmledger.ledger.entry import find_masked_list
from swarmledger.masking import seeds as masking
from swarmledger.masking.secret_sharing import SECRET_SIZE
from swarmledger.round.secure.seeds import compute_masked_id
from swarmledger.round.secure.update import UpdatePublisher
from tests.simulator.coalition import Coalition, Recording
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_until

FAULTS = (
    ("kill", "sealed"),
    ("isolate", "proposed"),
    ("restore_snapshot", "chosen"),
    ("pause", "voted"),
    ("wipe", "chosen"),
    ("straggle", None),
)
# The first three sites own every chunk, and relay everything between the other four.
RELAYED_STUDY = {"founder_count": 7, "outbound_only_indices": (3, 4, 5, 6), "min_updates": 5}


async def restart_after_upload(study, recording, site, down_seconds):
    """The restarted trainer submits another update, in the same round if that is still open."""
    await wait_for_full_round(study)
    round_number = study.checker.state.round + 1
    await wait_until(
        study,
        lambda: any(upload.site is site and upload.round >= round_number for upload in recording.uploads.values()),
        f"an upload of {site.name}",
    )
    await asyncio.sleep(0.1)
    site.stop_process(loses_power=False)
    await asyncio.sleep(down_seconds)
    study.start_site(site)


def has_rescaled_update(recording, site):
    update_ids = [upload.update_id for upload in recording.uploads.values() if upload.site is site]
    return len(set(update_ids)) < len(update_ids)


def run_study(check_recording, faults=(), **options):
    async def run_scenario(study):
        recording = Recording(study)
        for down_seconds in (0, 12):
            await restart_after_upload(study, recording, study.sites[-1], down_seconds)
        for seed, (kind, phase) in enumerate(faults):
            await FaultInjector(study, Fault(kind, 0.1, phase, 8, seed)).run_fault()
        await wait_until(study, lambda: has_rescaled_update(recording, study.sites[-1]), "a new scale", 300)
        await wait_for_full_round(study, 120)
        check_recording(study, recording)

    assert_scenario_passes(
        run_scenario, parameter_count=4000, round_interval_seconds=10.0, secure_aggregation=True, **options
    )


def list_permitted_sums(study, recording, sites):
    """Return the uploads of each decided list and group, without those of `sites`."""
    sums = collections.defaultdict(set)
    for entry in study.checker.entries.values():
        members, decided = study.checker.states[entry.round - 1].members, find_masked_list(entry.decisions)
        for update in decided.updates if decided else ():
            upload = recording.uploads[compute_masked_id(update.update_id, decided.scale)]
            if upload.site not in sites:
                sums[entry.round, members.get_group_index(update.signer)].add(upload)
    return set(map(frozenset, sums.values()))


@pytest.mark.parametrize(
    ("options", "coalition_size", "faults"),
    [
        pytest.param(RELAYED_STUDY, 3, FAULTS, id="relays"),
        pytest.param({"founder_count": 5, "min_updates": 4}, 2, FAULTS, id="direct_links"),
        pytest.param({"founder_count": 12, "max_group_size": 8}, 4, (), id="one_member_of_each_group"),
    ],
)
def test_minority_computes_only_the_sums_of_the_decided_lists(options, coalition_size, faults):
    def check_recording(study, recording):
        sites = study.sites[:coalition_size]
        coalition, permitted_sums = Coalition(study, recording, sites), list_permitted_sums(study, recording, sites)
        assert coalition.find_exposed_uploads() == set()
        assert coalition.find_computable_sums() == permitted_sums
        assert coalition.find_computable_sums(round_count=3) <= permitted_sums
        assert min(map(len, permitted_sums)) >= 2

        submissions = {(upload.round, upload.site, upload.update_id) for upload in coalition.chunks}
        site_rounds = {submission[:2] for submission in submissions}
        assert len(coalition.chunks) > len(submissions), "no update was uploaded at two scales"
        assert len(submissions) > len(site_rounds), "no site submitted twice in a round"
        assert len(site_rounds) > sum(map(len, permitted_sums)), "every site that uploaded was listed"
        assert coalition.relayed_count or "outbound_only_indices" not in options

    run_study(check_recording, faults, **options)


def test_majority_recovers_the_codes_of_every_other_listed_update():
    def check_recording(study, recording):
        sites = study.sites[:4]
        listed_uploads = frozenset().union(*list_permitted_sums(study, recording, sites))
        coalition = Coalition(study, recording, sites)
        assert {upload.site for upload in listed_uploads} == set(study.sites[4:])
        assert coalition.find_exposed_uploads() >= listed_uploads
        assert coalition.find_computable_sums() >= {frozenset([upload]) for upload in listed_uploads}

    run_study(check_recording, **RELAYED_STUDY)


def plant_low_share_threshold(monkeypatch):
    monkeypatch.setattr(masking, "get_share_threshold", lambda group_size: group_size // 2)


def plant_repeated_self_seed(monkeypatch):
    """A process masks all of its uploads with one secret seed."""
    create_publisher = UpdatePublisher.__init__

    def repeat_seed(publisher, *arguments):
        create_publisher(publisher, *arguments)
        seed = vars(arguments[-1].context.runtime).setdefault("seed", publisher._create_token(SECRET_SIZE))
        publisher._create_token = lambda _: seed

    monkeypatch.setattr(UpdatePublisher, "__init__", repeat_seed)


def plant_shared_pair_seed(monkeypatch):
    derive_key = masking.Keyring._derive_key
    monkeypatch.setattr(
        masking.Keyring,
        "_derive_key",
        lambda keyring, purpose, *keys: (
            bytes(SECRET_SIZE) if purpose == "pair seed" else derive_key(keyring, purpose, *keys)
        ),
    )


@pytest.mark.parametrize("plant_bug", [plant_low_share_threshold, plant_repeated_self_seed, plant_shared_pair_seed])
def test_minority_computes_more_with_a_planted_bug_that_leaves_the_models_correct(monkeypatch, plant_bug):
    def check_recording(study, recording):
        sites = study.sites[:3]
        assert Coalition(study, recording, sites).find_computable_sums() - list_permitted_sums(study, recording, sites)

    plant_bug(monkeypatch)
    run_study(check_recording, **RELAYED_STUDY)


def test_masks_of_several_rounds_cancel_if_pair_seeds_ignore_the_round(monkeypatch):
    def check_recording(study, recording):
        sites = study.sites[:3]
        coalition, permitted_sums = Coalition(study, recording, sites), list_permitted_sums(study, recording, sites)
        further_sums = coalition.find_computable_sums(round_count=3) - permitted_sums
        assert any(len({upload.round for upload in uploads}) > 1 for uploads in further_sums)

    create_keyring = masking.Keyring.__init__

    def ignore_round(keyring, *arguments):
        create_keyring(keyring, *arguments)
        keyring._parent_hash, keyring._masking_key, keyring._public_masking_keys = b"", None, {}

    monkeypatch.setattr(masking.Keyring, "__init__", ignore_round)
    run_study(check_recording, **RELAYED_STUDY)
