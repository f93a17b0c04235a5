"""A trainer learns about its site's past only from a peer that has every entry."""

import contextlib

import pytest
from msgspec.structs import replace

from harness.ledgers import write_ledger
from swarmledger import Client
from swarmledger.client.http import HttpStatusError
from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from tests.support.cluster import run_command, wait_until


def test_last_merged_round_is_withheld_until_the_entries_before_a_checkpoint_arrive(create_cluster):
    """The other peers serve an invalid entry 250, so the wiped one stays at its checkpoint."""
    cluster = create_cluster(3, start=False, retention={"keep_last": 1}, min_updates=1)
    write_ledger([peer.path for peer in cluster], 20, 300)
    for source in cluster[1:]:
        with contextlib.closing(Database(LocalDisk(source.data_path))) as database:
            previous, valid = database.read_entries(249, 250)
            database.write({}, [replace(valid, certificate=previous.certificate)])
    (peer := cluster[0]).wipe()
    cluster.start()
    wait_until(lambda: peer.get_status()["first_round"] > 0, "the checkpoint")
    with pytest.raises(HttpStatusError, match="fetching the entries before") as refusal:
        peer.request("GET", "/v1/tensor-catalog")
    assert refusal.value.status_code == 503
    with contextlib.closing(Database(LocalDisk(cluster[1].data_path))) as database:
        database.write({}, [valid])
    wait_until(lambda: peer.get_status()["first_round"] == 0, "all entries")
    assert peer.request("GET", "/v1/tensor-catalog")["last_merged_round"] > 0


def test_replacement_with_another_name_inherits_the_last_merged_round(create_cluster):
    cluster = create_cluster(3, min_updates=1)
    cluster.start_trainers()
    wait_until(lambda: cluster[2].get_status()["last_merged_round"], "a merged update")
    replacement = cluster.add_site("renamed")
    replacement.start()
    for peer in cluster[:2]:
        run_command("member", "replace", peer.path, cluster[2].name, replacement.path / "member.json")
    replacement.wait_for_state("ready")
    study = Client(replacement.path).get_tensor_catalog()
    assert study["has_contributed"] and study["last_merged_round"] > 0


def merge_round(cluster, peers):
    round_number = cluster.get_committed_round(peers) + 1
    for peer in peers:
        peer.submit_update(round_number)
    cluster.wait_for_round(round_number, peers)
    return round_number


def test_second_replacement_inherits_the_last_merged_round_of_the_first_key(create_cluster):
    cluster = create_cluster(3, min_updates=1)
    cluster.start_trainers()
    wait_until(lambda: cluster[2].get_status()["last_merged_round"], "a merged update")
    replacement = cluster[2]
    for name in ("misspelled", "renamed"):
        former_name, replacement = replacement.name, cluster.add_site(name)
        replacement.start()
        for peer in cluster[:2]:
            run_command("member", "replace", peer.path, former_name, replacement.path / "member.json")
        replacement.wait_for_state("ready")
    assert Client(replacement.path).get_tensor_catalog()["has_contributed"]


@pytest.mark.parametrize(
    ("is_replaced", "is_same_site"),
    [(True, True), (False, False), (True, False)],
    ids=["misspelled_name", "unrelated_site", "substitute"],
)
def test_returning_name_inherits_the_last_merged_round_only_from_its_own_replacement(
    create_cluster, is_replaced, is_same_site
):
    cluster = create_cluster(3, min_updates=1)
    first = cluster[2]

    def admit_site(name, *arguments):
        joiner = cluster.add_site(name)
        joiner.start()
        for peer in cluster[:2]:
            run_command("member", arguments[0], peer.path, *arguments[1:], joiner.path / "member.json")
        joiner.wait_for_state("ready")
        return joiner

    cluster.start_trainers()
    wait_until(lambda: first.get_status()["last_merged_round"], "an update of the first key")
    site_option = "--site-id", first.request("GET", "/v1/members")["members"][2]["site_id"]
    if is_replaced:
        second = admit_site("second", "replace", first.name, *(site_option if is_same_site else ()))
    else:
        run_command("member", "remove", first.path, first.name)
        first.wait_for_state("removed")
        second = admit_site("second", "add")
    cluster.start_trainers([second])
    second_round = wait_until(lambda: second.get_status()["last_merged_round"], "an update of the second key")
    third = admit_site(first.name, "replace", second.name, *site_option)
    inherited_round = Client(third.path).get_tensor_catalog()["last_merged_round"]
    assert inherited_round >= second_round if is_same_site else 0 < inherited_round < second_round


def test_joiner_inherits_nothing_from_a_site_that_the_same_entry_removes(create_cluster):
    cluster = create_cluster(3, close_early=True, round_interval_seconds=600)
    founders = list(cluster)
    merge_round(cluster, founders)
    run_command("member", "remove", founders[2].path, founders[2].name)
    joiner = cluster.add_site("joiner")
    joiner.start()
    for peer in founders[:2]:
        run_command("member", "add", peer.path, joiner.path / "member.json")
    for peer in founders:
        wait_until(
            lambda peer=peer: (
                [item["deferral_reason"] for item in peer.request("GET", "/v1/proposals")["proposals"]] == [None, None]
            ),
            "both changes to be applicable",
        )
    assert len(Client(founders[0].path).get_entry(merge_round(cluster, founders))["changes"]) == 2
    joiner.wait_for_state("ready")
    study = Client(joiner.path).get_tensor_catalog()
    assert (study["has_contributed"], study["last_merged_round"]) == (False, 0)


def test_catalog_omits_a_dropped_model_although_the_policy_keeps_everything(create_cluster):
    """A trainer deletes the local tensors of the models that are not listed."""
    cluster = create_cluster(1, close_early=True, round_interval_seconds=600)
    cluster[0].wait_for_state("ready")
    model_hashes = [cluster[0].get_entry(merge_round(cluster, cluster.peers))["model_hash"] for _ in range(2)]
    assert cluster[0].request("GET", "/v1/tensor-catalog")["retained_models"] is None
    run_command("end-training", cluster[0].path)
    run_command("study", "drop", cluster[0].path, "0-1")
    cluster.wait_for_round(3)
    assert cluster[0].request("GET", "/v1/tensor-catalog")["retained_models"] == model_hashes[1:]
