"""Two releases run one study on real peer processes, and `study upgrade` switches its format."""

import pytest

from harness.next_release import NEXT_FORMAT_VERSION, NEXT_SOFTWARE_VERSION, build_next_release
from harness.polling import wait_until
from harness.processes import COMMAND, run_command, run_json_command
from swarmledger.client.http import HttpStatusError
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def next_command(tmp_path_factory):
    return build_next_release(tmp_path_factory.mktemp("next-release"))


def restart_site(cluster, site, command):
    """Return once the site's update is merged again."""
    assert site.stop() in (0, 1)
    site.command = command
    site.start()
    first_round = cluster.get_committed_round() + 1
    wait_until(lambda: (site.get_status()["last_merged_round"] or 0) > first_round, f"an update of {site.name}")


def propose_upgrade(site, **fields):
    return wait_until(lambda: site.request("POST", "/v1/proposals", {"type": "upgrade", **fields}), "the approval")


def wait_for_deferral(site, text):
    def get_reasons():
        return " ".join(item["deferral_reason"] or "" for item in site.request("GET", "/v1/proposals")["proposals"])

    wait_until(lambda: text in get_reasons(), f"the deferral reason {text!r}")


def wait_for_upgrade_required(site):
    wait_until(lambda: site.has_exited, f"the exit of {site.name}")
    assert site.process.poll() == 1
    assert "upgrade_required" in site.log_path.read_text().splitlines()[-1]


def assert_single_upgrade(entries):
    """Return the round of the upgrade."""
    (upgrade_round,) = (entry["round"] for entry in entries[1:] if entry["changes"])
    for entry in entries[1:]:
        is_upgraded = entry["round"] > upgrade_round
        assert entry["format_version"] == (NEXT_FORMAT_VERSION if is_upgraded else LEDGER_FORMAT_VERSION)
        assert entry.get("leader_release") == (NEXT_SOFTWARE_VERSION if is_upgraded else None)
    return upgrade_round


def test_seven_sites_upgrade_one_at_a_time_while_one_is_down(create_cluster, next_command):
    cluster = create_cluster(7, round_interval_seconds=2)
    cluster.start_trainers()
    cluster.wait_for_round(2)
    *sites, down_site = cluster.peers
    down_site.kill()
    for site in sites:
        restart_site(cluster, site, next_command)
    for site in sites[:4]:
        propose_upgrade(site)
    wait_for_deferral(sites[0], f"waits for {down_site.name} to run")
    cluster.wait_for_more_rounds(2)
    assert sites[0].get_status()["format_version"] == LEDGER_FORMAT_VERSION

    for site in sites[:4]:
        run_command("study", "upgrade", site.path, "--exclude-outdated", command=next_command)
    wait_until(lambda: sites[0].get_status()["format_version"] == NEXT_FORMAT_VERSION, "the upgrade")
    cluster.wait_for_more_rounds(2)
    down_site.start(wait=False)
    wait_for_upgrade_required(down_site)
    run_command("verify", down_site.path)
    restart_site(cluster, down_site, next_command)

    cluster.stop_trainers()
    entries = cluster.assert_agreement()
    upgrade_round = assert_single_upgrade(entries)
    assert entries[upgrade_round + 1]["excluded"] == [{"member": down_site.name, "reason": "not_connected"}]
    assert [entry["round"] for entry in entries[1:] if entry["round"] != upgrade_round and not entry["updates"]] == []
    for site in (sites[0], down_site):
        run_command("verify", site.path, command=next_command)


def test_site_can_return_to_the_earlier_release_until_the_upgrade(create_cluster, next_command):
    cluster = create_cluster(3, round_interval_seconds=1)
    cluster.start_trainers()
    cluster.wait_for_round(1)
    first, second, outdated = cluster.peers
    assert run_json_command("study", "upgrade", first.path)["state"] == "applied"
    for site, command in ((outdated, next_command), (outdated, COMMAND), (first, next_command), (second, next_command)):
        restart_site(cluster, site, command)
    setting = {"type": "set", "settings": {"has_next_feature": True}}
    with pytest.raises(HttpStatusError, match="needs `study upgrade`"):
        first.request("POST", "/v1/proposals", setting)

    proposal_id = propose_upgrade(first)["proposal_id"]
    propose_upgrade(second)
    wait_for_deferral(outdated, f"waits for {outdated.name} to run")
    assert "upgrade_required" in [item["code"] for item in outdated.request("GET", "/v1/diagnostics")["warnings"]]
    with pytest.raises(HttpStatusError, match="install a newer one"):
        outdated.request("POST", f"/v1/proposals/{proposal_id}/approve")
    assert outdated.request("POST", "/v1/proposals/all/approve")["skipped_proposal_ids"] == [proposal_id]

    for site in (first, second):
        propose_upgrade(site, exclude_outdated=True)
    wait_for_upgrade_required(outdated)
    cluster.wait_for_more_rounds(2)
    assert_single_upgrade(cluster.assert_agreement())
    assert first.request("POST", "/v1/proposals", setting)["state"] == "pending"
    first.stop()
    assert "install the release that wrote it" in run_command("run", first.path, check=False).stderr
