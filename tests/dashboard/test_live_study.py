"""The dashboard of running peers, in Chromium."""

import json
import re

from playwright.sync_api import expect

from tests.dashboard.pages import BROWSER_MARKS, get_login_url, get_row
from tests.operations.sites import UNUSUAL_NAMES
from tests.support.cluster import run_command, run_json_command, wait_until

pytestmark = BROWSER_MARKS


def test_live_study_shows_exclusions_proposals_and_names_as_text(cluster, page):
    for name in ("observer", *UNUSUAL_NAMES):
        cluster.create_site(name)
    cluster.found_study(name="<b>study</b>", round_interval_seconds=0.5)
    cluster.start()
    cluster.start_trainers()
    page.goto(get_login_url(cluster[0]))
    expect(page.locator("tr.site .name")).to_have_count(5)
    assert sorted(page.locator("tr.site .name").all_text_contents()) == sorted(peer.name for peer in cluster)
    assert "token" not in page.url
    expect(page.locator("h1")).to_have_text("<b>study</b>")
    expect(page.locator("#warnings")).to_have_text("No warnings")
    expect(page.locator("#summary")).to_contain_text("2 may fail")

    for peer in cluster[:3]:
        wait_until(
            lambda peer=peer: peer.request("POST", "/v1/proposals", {"type": "set", "settings": {"min_updates": 2}})
        )
    record = json.loads((cluster.add_site("<script>joiner</script>").path / "member.json").read_text())
    cluster[1].request("POST", "/v1/proposals", {"type": "add", "record": record})
    cluster.stop_trainers([cluster[1]])
    cluster[4].kill()
    expect(get_row(page, UNUSUAL_NAMES[0]).locator(".outcome")).to_contain_text("deadline missed")
    expect(get_row(page, "__proto__").locator(".outcome")).to_contain_text("offline")
    expect(get_row(page, "observer").locator(".merged").first).to_be_visible()
    expect(page.locator("#warnings")).to_contain_text(f"{UNUSUAL_NAMES[0]} was excluded")
    expect(page.locator("#proposals")).to_contain_text("add <script>joiner</script>")
    expect(page.locator("#changes")).to_contain_text("set min_updates=2")
    expect(page.locator("#charts h2")).to_have_text(["mean", "loss", "Commit time"])
    expect(page.locator("#charts rect").first).to_be_attached()
    assert page.locator("main img, main script, h1 b").count() == 0
    page.reload()
    expect(page.locator("#summary")).to_contain_text("1 may fail")


def test_page_explains_a_missing_token_a_wrong_token_and_a_stopped_peer(create_cluster, page):
    (peer,) = create_cluster(1, round_interval_seconds=600)
    url = get_login_url(peer)
    page.goto(url.partition("#")[0])
    expect(page.locator("#notice")).to_contain_text("swarmledger dashboard SITE_DIR")
    page.goto(url + "x")
    expect(page.locator("#notice")).to_contain_text("refused the token")
    expect(page.locator("main")).to_be_hidden()
    page.goto(url)
    expect(page.locator("#state")).to_have_text("ready")
    peer.stop()
    expect(page.locator("#notice")).to_contain_text("does not answer")
    expect(page.locator("#state")).to_contain_text("stale since")
    peer.start()
    expect(page.locator("#notice")).to_be_hidden()


def test_token_with_trailing_punctuation_is_accepted(create_cluster, page):
    (peer,) = create_cluster(1, round_interval_seconds=600)
    for suffix in ('"', "\u201d", "').", "\u3002"):
        page.goto(get_login_url(peer) + suffix)
        page.reload()
        expect(page.locator("#state")).to_have_text("ready")
    page.goto(get_login_url(peer) + "\u6771")
    expect(page.locator("#notice")).to_contain_text("refused the token")


def test_frozen_peer_looks_stale_before_the_request_fails(create_cluster, page):
    (peer,) = create_cluster(1, round_interval_seconds=600)
    failed_requests = []
    page.goto(get_login_url(peer))
    expect(page.locator("#warnings")).to_have_text("No warnings")
    page.on("requestfailed", lambda request: failed_requests.append(request))
    peer.pause()
    expect(page.locator("#notice")).to_contain_text(re.compile(r"shows the state of .*\d:\d\d:\d\d"))
    assert failed_requests == []
    page.get_by_label("Find a site").fill("site")
    assert page.locator("#state .bad").text_content().startswith("stale since")
    assert page.title().startswith("stale since")
    assert page.locator("#warnings").text_content() == "Warnings unknown"
    peer.resume()
    expect(page.locator("#state .good")).to_have_text("ready")


def test_hidden_tab_reports_stopped_trainers(create_cluster, page):
    cluster = create_cluster(3, round_interval_seconds=0.5)
    cluster.start_trainers()
    page.add_init_script("Object.defineProperty(document, 'hidden', { value: true })")
    page.goto(get_login_url(cluster[0]))
    expect(page).to_have_title(re.compile("^ready"))
    cluster.stop_trainers()
    expect(page).to_have_title(re.compile("stalled"))
    expect(page.locator("#state .bad")).to_have_text("stalled")
    cluster.start_trainers()
    expect(page.locator("#state .good")).to_have_text("ready")


def test_site_without_a_vote_raises_no_false_alarm(create_cluster, page):
    cluster = create_cluster(3, round_interval_seconds=0.5)
    cluster.start_trainers()
    joiner = cluster.add_site()
    joiner.start()

    def check_summary(peer, figure):
        page.goto(get_login_url(peer))
        expect(page.locator("#summary .figure").first).to_have_text(figure)
        assert "voting" not in page.locator("#summary").text_content()
        assert page.locator("#state .bad, #summary .bad, .open.offline").count() == 0

    check_summary(joiner, "Joining")
    run_command("member", "remove", cluster[2].path, cluster[2].name)
    check_summary(cluster[2], "Removed")
    for peer in cluster[:2]:
        run_command("study", "finish", peer.path)
    check_summary(cluster[0], "Finished")


def test_best_round_equals_the_log_and_survives_a_revert(create_cluster, page):
    (peer,) = cluster = create_cluster(1, round_interval_seconds=0.5)
    cluster.start_trainers()
    cluster.wait_for_round(4)
    peer.request("PUT", "/v1/rounds/2/evaluation", {"sample_count": 10, "metrics": {"auc": 0.9}})
    peer.request("PUT", "/v1/rounds/3/evaluation", {"sample_count": 10, "metrics": {"auc": 0.8}})
    page.goto(get_login_url(peer))
    for label, mode, round_number in (("lowest auc", "min", 3), ("highest auc", "max", 2)):
        page.get_by_label("Rank the rounds by").select_option(label=label)
        best = run_json_command("log", peer.path, "--best", "auc", "--mode", mode)
        assert best["round"] == round_number
        expect(page.locator("#best")).to_contain_text(f"Round {round_number}Score{best['value']}")
        expect(page.locator("#best .hash")).to_have_text(best["model_hash"])
        expect(page.locator("#charts .best")).to_have_attribute("data-round", str(round_number))

    page.locator("#best .hash").click()
    run_command("study", "revert", peer.path, "--round", 2)
    expect(page.locator("#grid .revert")).to_be_visible()
    expect(page.locator("#changes")).to_contain_text("revert")
    assert page.evaluate("getSelection().toString()").strip() == best["model_hash"]
    page.locator("#grid .revert").click()
    expect(page.locator("#details")).to_contain_text("to the model of round 2")
    expect(page.locator("#details .hash")).to_have_text(best["model_hash"])
    expect(page.locator("#charts .reverted[data-round='3']").first).to_be_visible()
    page.locator("#grid td.reverted[data-round='3']").first.click()
    expect(page.locator("#details")).to_contain_text("Reverted byround")


def test_best_score_names_the_sites_that_it_estimates(create_cluster, page):
    cluster = create_cluster(2, round_interval_seconds=0.5)
    cluster.start_trainers()
    cluster.wait_for_round(2)
    for peer, round_number, auc in ((cluster[0], 1, 0.5), (cluster[1], 1, 0.5), (cluster[0], 2, 0.9)):
        peer.request("PUT", f"/v1/rounds/{round_number}/evaluation", {"sample_count": 10, "metrics": {"auc": auc}})
    page.goto(get_login_url(cluster[0]))
    expect(page.locator("#best")).to_contain_text(f"Score0.7, the highest aucEstimated for{cluster[1].name}. ")


def test_members_of_other_groups_are_not_shown_as_offline(create_cluster, page):
    cluster = create_cluster(8, round_interval_seconds=1, max_group_size=4)
    cluster.start_trainers()
    page.goto(get_login_url(cluster[0]))
    expect(page.locator("#summary")).to_contain_text("8 of 8 sites")
    assert page.locator(".open.offline").count() == 0
    cluster[7].kill()
    expect(get_row(page, cluster[7].name).locator(".outcome")).to_contain_text("missing since round")


def test_mode_and_each_cause_of_an_absence_are_shown(create_cluster, page):
    cluster = create_cluster(4, round_interval_seconds=0.3, compression="int8")
    cluster.start_trainers()
    page.goto(get_login_url(cluster[0]))
    expect(page.locator("#mode")).to_have_text("int8, updates not masked, mean")
    expect(page.locator("#changes")).to_contain_text("Founded with 4 membersint8, updates not masked, mean")
    row = get_row(page, cluster[3].name)
    expect(row.locator(".merged").first).to_be_visible()
    cluster.stop_trainers([cluster[3]])
    cluster[3].kill()
    expect(row.locator(".outcome")).to_contain_text(": offline")
    cluster[3].start()
    expect(row.locator(".outcome")).to_contain_text(re.compile(r"round \d+: offline; since round \d+: "))
    for round_text, reason in re.findall(r"round (\d+): ([a-z ]*[a-z])", row.locator(".outcome").text_content()):
        exclusion = {"member": cluster[3].name, "reason": reason.replace(" ", "_")}
        assert exclusion in cluster[0].get_entry(int(round_text))["excluded"]
    for peer in cluster:
        change = {"type": "set", "settings": {"secure_aggregation": True}}
        wait_until(lambda peer=peer, change=change: peer.request("POST", "/v1/proposals", change))
    expect(page.locator("#mode")).to_have_text("secure aggregation, mean")
    expect(page.locator("#changes")).to_contain_text("then secure aggregation, mean")
    row.locator(".link").first.click()
    expect(page.locator("#details")).to_contain_text("Modeint8, updates not masked, mean")
    for peer in cluster:
        change = {"type": "set", "settings": {"compression": "int2"}}
        wait_until(lambda peer=peer, change=change: peer.request("POST", "/v1/proposals", change))
    expect(page.locator("#mode")).to_have_text("secure aggregation, int2 download, mean")


def test_open_page_of_a_joiner_gets_the_whole_history(create_cluster, page):
    cluster = create_cluster(2, round_interval_seconds=0.02)
    cluster.start_trainers()
    wait_until(lambda: cluster[0].get_status()["committed_round"] > 110)
    for peer in cluster:
        peer.request("POST", "/v1/proposals", {"type": "pause"})
    joiner = cluster.add_site("joiner")
    joiner.start()
    page.goto(get_login_url(joiner))
    expect(page.locator("#summary")).to_contain_text("No history received yet")
    record = json.loads((joiner.path / "member.json").read_text())
    for peer in cluster[:2]:
        peer.request("POST", "/v1/proposals", {"type": "add", "record": record})
    expect(get_row(page, cluster[0].name).locator("[data-round].cell")).to_have_count(32)
    expect(page.locator("#changes")).to_contain_text("pause")
