"""Stale data, stalls, long names and navigation on the consortium's page and in the report, in a browser."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from swarmledger.ledger.governance import AddMember
from swarmledger.report.content import create_report
from swarmledger.report.page import render_page
from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.dashboard.pages import BROWSER_MARKS, get_login_url
from tests.report.test_content import RecordedStudy
from tests.support.cluster import run_json_command, wait_until

pytestmark = BROWSER_MARKS
DATA_URL = "**/v1/studies/dashboard"


def open_page(page, peer):
    page.goto(get_login_url(peer))
    expect(page.locator("#content")).to_be_visible()


def open_page_with_studies(page, peer, names, metric="auc"):
    """Each response lists the studies that are in `names` at its time."""
    data = peer.request("GET", "/v1/studies/dashboard")
    study = {"state": "ready", "committed_round": 2, "scores": {metric: [[1, 0.5], [2, 0.75]]}}
    page.route(DATA_URL, lambda route: route.fulfill(json=data | {"studies": [study | {"name": n} for n in names]}))
    open_page(page, peer)


def measure_overflow(page):
    return page.evaluate("document.documentElement.scrollWidth - document.documentElement.clientWidth")


def test_page_shows_a_pending_admission(create_consortium, page):  # noqa: F811
    consortium = create_consortium(2)
    run_json_command("member", "add", consortium[0].path, consortium.add_site("New Hospital").path / "member.json")
    open_page(page, consortium[0])
    assert "New Hospital" in page.locator("#proposals").inner_text()
    run_json_command(*consortium.list_creation_arguments("tumor"))
    expect(page.locator("#proposals")).to_contain_text("create tumor")


@pytest.mark.parametrize("is_frozen", [False, True])
def test_header_does_not_call_an_unreachable_peer_ready(create_consortium, page, is_frozen):  # noqa: F811
    open_page(page, peer := create_consortium(1)[0])
    if is_frozen:
        page.route(DATA_URL, lambda route: None)
    else:
        peer.kill()
    expect(page.locator("#notice")).to_contain_text("This page shows the state of")
    expect(page.locator("#notice")).to_be_visible()
    assert "ready" not in page.locator("#identity").inner_text()


@pytest.fixture
def peer_with_stalled_studies(create_consortium):  # noqa: F811
    """Return a site of three, whose two studies need the update of a stopped member."""
    consortium = create_consortium(3)
    studies = [consortium.create_study(name, min_updates=3) for name in ("first", "second")]
    for study in studies:
        study.wait_for_all_voters()
    consortium[2].kill()
    for study in studies:
        wait_until(lambda study=study: any("unreachable" in text for text in study[0].get_status()["warnings"]))
        wait_until(lambda study=study: (study[0].get_status()["seconds_to_deadline"] or 0) < -5, "the stall")
    return consortium[0]


def test_stalled_study_is_not_listed_as_ready(peer_with_stalled_studies, page):
    open_page(page, peer_with_stalled_studies)
    assert page.locator("#studies tbody td:nth-child(2)").all_text_contents() == ["stalled", "stalled"]


def test_unreachable_site_has_one_warning(peer_with_stalled_studies, page):
    open_page(page, peer_with_stalled_studies)
    assert page.locator("#warnings li", has_text="unreachable").count() == 1


def test_chart_is_readable_on_a_phone(create_consortium, page):  # noqa: F811
    page.set_viewport_size({"width": 390, "height": 800})
    open_page_with_studies(page, create_consortium(1)[0], ["fold"])
    assert page.locator("#comparison text").first.bounding_box()["height"] >= 9


def test_long_metric_name_does_not_widen_the_page(create_consortium, page):  # noqa: F811
    open_page_with_studies(page, create_consortium(1)[0], ["fold"], metric="W" * 100)
    assert measure_overflow(page) == 0


def test_new_study_changes_no_color(create_consortium, page):  # noqa: F811
    open_page_with_studies(page, create_consortium(1)[0], names := ["fold"])
    series = page.locator("#comparison g")
    color_class = series.last.get_attribute("class")
    names.insert(0, "baseline")
    expect(series).to_have_count(2)
    assert series.last.get_attribute("class") == color_class


def test_back_returns_from_a_study_to_the_consortium(create_consortium, page):  # noqa: F811
    consortium = create_consortium(1)
    study = consortium.create_study("tumor")
    open_page(page, consortium[0])
    page.goto(get_login_url(study[0]))
    expect(page.locator("#study")).to_have_text("tumor")
    page.go_back()
    page.reload()
    expect(page.locator("#notice:visible, #content:visible")).to_have_count(1)
    assert page.locator("#notice").text_content() == ""


def test_long_site_name_hides_no_value_of_the_report(page):
    study = RecordedStudy()
    study.commit_change(AddMember(replace(study.records[3], name="W" * 100)))
    study.merge_updates(dict.fromkeys(range(4), 0.5))
    page.set_content(render_page(create_report(study.create_reader(), 1, 10, None)).decode())
    assert max(table.bounding_box()["width"] for table in page.locator("table").all()) <= page.viewport_size["width"]


def test_link_to_a_round_gets_the_keyboard_focus(create_cluster, page):
    cluster = create_cluster(1)
    run_json_command("study", "pause", cluster[0].path)
    page.goto(get_login_url(cluster[0]))
    link = page.locator(".link[data-round]").first
    assert link.evaluate("link => link.tabIndex") >= 0
    link.press("Enter")
    expect(page.locator("#round")).to_have_value(link.get_attribute("data-round"))
