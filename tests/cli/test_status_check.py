"""`status --check` passes only if a majority remains without this site's disk."""

from tests.support.cluster import wait_until


def test_check_of_a_finished_study_reads_the_other_copies(create_cluster, cli):
    cluster = create_cluster(3, max_rounds=2, min_updates=3, close_early=True)
    cluster.start_trainers()
    for peer in cluster:
        peer.wait_for_state("finished")
    path = cluster[0].path
    wait_until(lambda: cli.invoke("status", path, "--check")[0] == 0, "a passed check")
    assert cli.get_json("status", path, "--check", "--no-verify")["warnings"] == []
    assert "needs --check" in cli.get_error("status", path, "--no-verify")

    # The check's read finds the damage, long before the scrub would.
    model_path = cluster[1].data_path / "models" / f"{cluster[1].get_entry(1)['model_hash']}.safetensors"
    content = model_path.read_bytes()
    model_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    wait_until(lambda: cli.invoke("status", path, "--check")[0] == 0, "a passed check after the repair")
    assert model_path.read_bytes() == content

    for peer in cluster.peers[1:]:
        peer.kill()
    exit_code, stdout, _ = cli.invoke("status", path, "--check")
    assert exit_code == 1
    assert "too few members have confirmed" in stdout
