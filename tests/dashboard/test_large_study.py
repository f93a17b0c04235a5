"""The dashboard of a written ledger with many members and rounds, in Chromium."""

import pytest
from playwright.sync_api import expect

from tests.dashboard.pages import BROWSER_MARKS, get_login_url, get_row
from tests.operations.ledgers import write_large_study
from tests.support.cluster import run_json_command

pytestmark = BROWSER_MARKS

NAMES = {0: "W" * 100, 1: "W" * 99 + "x", 2: "Hôpital Łódź"}


@pytest.fixture
def peer(cluster):
    peer = write_large_study(cluster, 70, round_count=45, names=NAMES)
    peer.start()
    return peer


def open_modified_page(page, peer, modify_data):
    """Open the dashboard, with `modify_data` applied to each of the peer's responses."""

    def handle_route(route):
        data = route.fetch().json()
        modify_data(data)
        route.fulfill(json=data)

    page.route("**/v1/dashboard?*", handle_route)
    page.goto(get_login_url(peer))


@pytest.mark.parametrize("member_count", [40, 1000])
def test_large_study_lists_excluded_sites_first_and_finds_any_site(cluster, page, member_count):
    peer = write_large_study(cluster, member_count, round_count=45)
    peer.start()
    page.goto(get_login_url(peer))
    names = page.locator("tr.site .name")
    expect(names).to_have_count(min(member_count, 48))
    assert names.all_text_contents()[:2] == ["site-0000", f"site-{member_count - 1:04d}"]
    assert names.nth(2).text_content().endswith("3")
    expect(page.locator("tr.site .outcome").nth(1)).to_have_text("missing since round 5: offline (32 of 32)")
    page.get_by_label("Find a site").fill("SITE-0021")
    expect(names).to_have_text(["site-0021"])
    expect(page.locator("tr.site .merged")).to_have_count(32)
    page.get_by_label("Find a site").fill("")
    expect(page.locator("#warnings")).to_contain_text("no quorum")


def test_narrow_page_shows_whole_names_reasons_and_the_newest_rounds(peer, page):
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(get_login_url(peer))
    expect(page.locator('tr.site [data-round="45"]').first).to_be_visible()
    expect(page.locator('tr.site [data-round="14"]').first).to_be_hidden()
    for width in (390, 901, 1360):
        page.set_viewport_size({"width": width, "height": 800})
        clipped_texts = page.locator("html, #grid, .site .name, .outcome, #identity, dd").evaluate_all(
            "nodes => nodes.filter((node) => node.scrollWidth > node.clientWidth + 1).map((node) => node.textContent)"
        )
        assert clipped_texts == []


def test_search_ignores_case_and_accents(peer, page):
    page.goto(get_login_url(peer))
    for text, index in (("hopital", 2), ("wx", 1), (" HO\u0302PITAL lodz", 2)):
        page.get_by_label("Find a site").fill(text)
        expect(page.locator("tr.site .name")).to_have_text([NAMES[index]])


def test_keyboard_reaches_reasons_values_and_hashes(peer, page):
    page.goto(get_login_url(peer))
    expect(page.locator("#details")).to_contain_text("Round 45")
    for _ in range(3 + page.locator("#grid .link, #best .link").count()):
        page.keyboard.press("Tab")
    expect(page.get_by_label("Show the details of round")).to_be_focused()
    page.keyboard.press("ArrowDown")
    entry, best = peer.get_entry(44), run_json_command("log", peer.path, "--best", "auc", "--mode", "max", "--last", 2)
    details = page.locator("#details")
    expect(details).to_contain_text("Round 44")
    loss = entry["updates"][0]["metrics"]["loss"]
    for text in (entry["model_hash"], "offlinesite-0069", f"loss {loss:.6g}", f"auc {best['value']:.6g}"):
        expect(details).to_contain_text(text)


def test_lists_are_complete_or_state_what_they_omit(peer, page):
    names = [f"site-{index:04d}" for index in range(3, 70)]
    proposal = {"proposal_id": "0" * 64, "text": "pause", "approvals_needed": 33, "missing_approvers": names}
    open_modified_page(page, peer, lambda data: data.update(proposals=[proposal]))
    expect(page.locator("#proposals")).to_contain_text(", ".join(names))
    expect(page.locator("#changes")).to_contain_text("The newest 20 of 22 rounds with changes")
    expect(page.locator("#changes")).not_to_contain_text("Founded")


def test_narrow_metric_range_has_distinct_axis_labels(peer, page):
    scores = [(1, {"auc": 0.99912}), (2, {"auc": 0.99918})]
    open_modified_page(page, peer, lambda data: data.update(scores=scores))
    labels = page.get_by_label("auc by round").locator("text")
    expect(labels).to_have_text(["0.99912", "0.99915", "0.99918", "round 1", "2"])


def test_fork_warnings_and_outliers_have_their_tone(peer, page):
    tones = {"model_lost": "bad", "under_replicated": "caution", "unconfirmed_disks": "caution"}
    tones |= {"divergent_update": "caution", "unequal_steps": "caution"}

    def modify_data(data):
        data["status"]["state"] = "forked"
        data["diagnostics"]["warnings"] = [{"code": code, "message": "text"} for code in tones]

    open_modified_page(page, peer, modify_data)
    expect(page.locator("#state .bad")).to_have_text("forked")
    expect(page.locator("#summary .figure.bad").first).to_have_text("Forked")
    expect(page.locator("#warnings li")).to_have_class(list(tones.values()))
    expect(get_row(page, "site-0004").locator(".rejected")).to_have_attribute("title", "round 40: outlier")


def test_round_that_is_older_than_the_page_can_be_opened(cluster, page):
    peer = write_large_study(cluster, 40, round_count=260)
    peer.start()
    page.goto(get_login_url(peer))
    details = page.locator("#details")
    get_row(page, "site-0039").get_by_text("round 5").click()
    expect(details).to_contain_text(peer.get_entry(5)["model_hash"])
    expect(details).to_contain_text("Scoreauc ")
    page.get_by_label("Rank the rounds by").select_option(label="lowest auc")
    best = run_json_command("log", peer.path, "--best", "auc", "--mode", "min")
    assert best["round"] < 60
    page.locator("#best").get_by_text(f"Round {best['round']}", exact=True).click()
    expect(details).to_contain_text(f"auc {best['value']:.6g}")
    page.get_by_label("Show the details of round").fill("999")
    expect(details).to_have_text("This site's newest round is 260.")
