"""`--accept-model-loss` ends the wait for a model that only an offline site holds."""

import pytest

from tests.support.cluster import wait_until


@pytest.mark.parametrize("action", ["remove", "replace"])
def test_change_waits_until_the_model_loss_is_accepted(create_cluster, cli, action):
    cluster = create_cluster(3, min_updates=3, close_early=True)
    holder, *others = cluster.peers
    cluster.start_trainers()
    cluster.wait_for_round(4)
    cluster.wait_for_all_voters()
    cluster.stop_trainers()
    model_name = f"{holder.get_entry(1)['model_hash']}.safetensors"
    holder.stop()
    for peer in others:
        peer.stop()
    for peer in others:
        (peer.data_path / "models" / model_name).unlink()
    cluster.start(others)
    arguments = [holder.name]
    if action == "replace":
        joiner = cluster.add_site()
        joiner.start()
        arguments.append(joiner.path / "member.json")

    def request_change(*options):
        exit_codes = [cli.invoke("member", action, peer.path, *arguments, *options)[0] for peer in others]
        return exit_codes == [0, 0]

    def is_deferred():
        proposals = others[0].request("GET", "/v1/proposals")["proposals"]
        return any("--accept-model-loss" in (proposal.get("deferral_reason") or "") for proposal in proposals)

    wait_until(request_change, "the approvals")
    wait_until(is_deferred, "the deferral")
    assert holder.name in others[0].get_status()["members"]
    wait_until(
        lambda: request_change("--accept-model-loss") and holder.name not in others[0].get_status()["members"],
        "the change",
    )
