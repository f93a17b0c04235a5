"""A running peer records outside its database whether another member could restore its ledger."""

from swarmledger.storage.disk import LocalDisk


def test_flag_follows_the_members_without_a_restart(create_study):
    cluster = create_study(1, min_updates=1)
    disk = LocalDisk(cluster[0].data_path, read_only=True)
    assert not disk.has_other_members_flag()
    joiner = cluster.start_site()
    last_round = cluster.apply_change(cluster[:1], "add", record=joiner.record)["round"]
    assert disk.has_other_members_flag()
    cluster.wait_for_round(last_round + 1)
    cluster.apply_change(cluster[:2], "remove", member=joiner.name)
    assert not disk.has_other_members_flag()


def test_finish_clears_the_flag_permanently(create_study):
    cluster = create_study(3)
    disk = LocalDisk((peer := cluster[0]).data_path, read_only=True)
    assert disk.has_other_members_flag()
    cluster.apply_change(cluster[:2], "finish")
    peer.wait_for_state("finished")
    assert not disk.has_other_members_flag()
    peer.kill()
    peer.start()
    peer.wait_for_state("finished")
    assert not disk.has_other_members_flag()
