"""The dashboard marks what is estimated or unknown, and agrees with the ledger on each absence. In Chromium."""

import re

import pytest
from playwright.sync_api import expect

from swarmledger import Client
from swarmledger.ledger.entry import ExclusionReason
from tests.dashboard.pages import BROWSER_MARKS, get_login_url, get_row
from tests.dashboard.test_large_study import open_modified_page
from tests.operations.ledgers import write_large_study
from tests.support.cluster import run_command

pytestmark = BROWSER_MARKS


def start_written_study(cluster, reasons=None):
    """Member 69 is offline from round 5. The 70 members form several groups. `reasons` are member 1's, by round."""
    exclusions = {number: {1: reason} for number, reason in (reasons or {}).items()}
    peer = write_large_study(cluster, 70, round_count=45, exclusions=exclusions)
    peer.start()
    return peer


def test_every_score_with_an_estimate_is_marked(cluster, page):
    peer = start_written_study(cluster)
    page.goto(get_login_url(peer))
    points = page.get_by_label("auc by round").locator("circle.estimated")
    expect(points.last).to_have_attribute("data-round", "44")
    estimated_rounds = set(map(int, points.evaluate_all("nodes => nodes.map((node) => node.dataset.round)")))
    assert estimated_rounds == {number for number in range(45) if peer.get_entry(number + 1)["excluded"]}
    expect(page.locator("#charts strong").first).to_contain_text("≈")
    expect(page.locator("#best")).to_contain_text("compared on the sites that scored both")
    page.get_by_label("Show the details of round").fill("39")
    expect(page.locator("#details")).to_contain_text(f"(estimated for {len(peer.get_entry(40)['excluded'])} sites)")


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (
            ["trainer_lost", "offline", "offline", "trainer_lost"],
            "missing since round 42: trainer lost; since round 43: offline; since round 45: trainer lost",
        ),
        (
            ["offline", "deadline_missed"] * 3,
            "missing since round 40: offline; since round 41: deadline missed; since round 45: deadline missed",
        ),
        (["training_ended"] * 2, "training ended since round 44"),
    ],
)
def test_each_cause_of_an_absence_has_its_first_round(cluster, page, names, expected):
    reasons = dict(enumerate((ExclusionReason[name.upper()] for name in names), 46 - len(names)))
    page.goto(get_login_url(start_written_study(cluster, reasons)))
    page.get_by_label("Find a site").fill("site-0001")
    row = get_row(page, "site-0001")
    expect(row.locator(".outcome")).to_contain_text(expected)
    categories = {"trainer_lost": "stopped", "training_ended": "ended", "deadline_missed": "late"}
    expect(row.locator('.cell[data-round="45"]')).to_have_class(re.compile(categories[names[-1]]))


def test_site_that_is_back_is_not_missing_and_one_that_is_down_is_named(create_cluster, page):
    cluster = create_cluster(3, round_interval_seconds=0.3, min_updates=2)
    cluster.start_trainers(cluster[:2])
    cluster[2].kill()
    page.goto(get_login_url(cluster[0]))
    returning_row = get_row(page, cluster[2].name)
    expect(returning_row.locator(".cell.offline[data-round]").nth(3)).to_be_attached()
    cluster.stop_trainers()
    expect(page.locator("#summary")).to_contain_text("Trainer stopped")
    cluster[1].kill()
    expect(get_row(page, cluster[1].name).locator(".outcome.bad")).to_contain_text("offline now")
    cluster[2].start()
    expect(returning_row.locator(".outcome:not(.bad)")).to_contain_text("online again")
    expect(page.locator("#warnings")).not_to_contain_text("the leaders got no heartbeat")


def test_joiner_states_nothing_about_the_study(create_cluster, page):
    cluster = create_cluster(2, round_interval_seconds=0.3)
    cluster.start_trainers()
    cluster.wait_for_round(2)
    joiner = cluster.add_site()
    joiner.start()
    page.goto(get_login_url(joiner))
    for section in ("summary", "grid", "best", "proposals"):
        expect(page.locator(f"#{section}")).to_contain_text("Not known yet")
    expect(page.locator("#changes")).to_contain_text("may lack rounds")
    expect(page.locator("main")).not_to_contain_text(re.compile("No recent round|No model has|Fetching model|Never"))


def test_headline_skips_reverted_rounds_and_an_invalid_round_shows_no_other(cluster, page):
    peer = start_written_study(cluster)
    open_modified_page(page, peer, lambda data: data.update(reverted_by=[[number, 46] for number in range(5, 46)]))
    expect(page.locator(".chart-heading").filter(has_text="loss").locator("strong")).to_have_text("0.5")
    expect(page.locator("#details")).to_contain_text(re.compile(r"\d:\d\d:\d\d.{0,4} (UTC|GMT|[A-Z]{3,4})\b"))
    for text in ("-1", "1.5", "1e30"):
        page.get_by_label("Show the details of round").fill(text)
        expect(page.locator("#details")).to_have_text("Enter a whole number from 0 to 45.")


def test_names_keep_their_backticks_and_hide_no_other_on_a_phone(cluster, page):
    names = {1: "`swarmledger x`", 68: "W" * 100}
    exclusions = {45: dict.fromkeys((1, 68), ExclusionReason.OFFLINE)}
    peer = write_large_study(cluster, 70, round_count=45, names=names, exclusions=exclusions)
    peer.start()
    page.set_viewport_size({"width": 390, "height": 800})
    warning = {"code": "offline", "message": f"{names[1]} is offline"}
    open_modified_page(page, peer, lambda data: data["diagnostics"].update(warnings=[warning]))
    expect(page.locator("#warnings")).to_contain_text(warning["message"])
    expect(page.locator("#details")).to_contain_text(names[68])
    assert page.locator("dd").evaluate_all("nodes => nodes.every((node) => node.scrollHeight <= node.clientHeight + 1)")


def test_slow_answer_is_not_stale(create_cluster, page):
    """The page's clock stands still, and its requests wait, until the test advances them."""
    (peer,) = create_cluster(1, round_interval_seconds=600)
    page.clock.install(time=0)
    page.clock.pause_at(3600)
    page.goto(get_login_url(peer))
    expect(page.locator("#state")).to_have_text("ready")
    page.route("**/v1/dashboard?*", lambda route: None)
    page.clock.run_for(1000 + 2500)
    assert page.locator("#state").text_content() == "ready"
    page.clock.run_for(1000)
    assert page.locator("#state").text_content().startswith("stale")


def test_charts_cover_all_rounds_and_the_ranking_survives_a_reload(cluster, page):
    (peer := write_large_study(cluster, 70, round_count=230)).start()
    page.goto(get_login_url(peer))
    expect(page.get_by_label("auc by round").locator("circle").first).to_have_attribute("data-round", "0")
    page.get_by_label("Rank the rounds by").select_option(label="lowest auc")
    page.reload()
    expect(page.locator("#best")).to_contain_text("the lowest auc")


def test_metric_without_a_known_direction_has_no_best_round_and_details_list_changes(create_cluster, page):
    (peer,) = create_cluster(1)
    Client(peer.path).submit_evaluation(0, metrics={"calibration": 0.2}, sample_count=10)
    run_command("study", "pause", peer.path)
    page.goto(get_login_url(peer))
    expect(page.locator("#best")).to_contain_text("Choose a metric")
    expect(page.locator("#details")).to_contain_text("Changespause")


def test_page_reports_a_first_request_that_hangs(create_cluster, page):
    page.add_init_script("window.fetch = () => new Promise(() => {})")
    page.goto(get_login_url(create_cluster(1)[0]))
    expect(page.locator("#notice")).to_contain_text("does not answer")
