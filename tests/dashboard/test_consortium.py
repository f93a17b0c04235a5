"""A consortium's page, in a browser."""

import pytest
from playwright.sync_api import expect

from tests.cli.test_withdrawal import merge_updates
from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.support.cluster import run_json_command, wait_until

pytestmark = pytest.mark.slow


def test_page_compares_the_studies_and_links_to_each(create_consortium, page):  # noqa: F811
    consortium = create_consortium(2)
    for name in ("first", "<b>second"):
        consortium.create_study(name, max_rounds=3).start_trainers()
    consortium.propose_study("third", proposer=consortium[1])
    page.goto(run_json_command("dashboard", consortium[0].path)["url"])

    expect(page.locator("#studies tbody td:nth-child(2)")).to_have_text(["finished", "finished", "invited"])
    expect(page.locator("#comparison g title")).to_have_text(["<b>second", "first"])
    expect(page.locator("#warnings")).to_contain_text("the proposal to create third is waiting for site-0000")
    with page.expect_popup() as popup:
        page.get_by_role("link", name="first").click()
    expect(popup.value.locator("#study")).to_have_text("first")


def test_comparison_omits_reverted_rounds_and_marks_estimates(create_consortium, page):  # noqa: F811
    consortium = create_consortium(2)
    study = consortium.create_study("fold", close_early=True, round_interval_seconds=60)
    wait_until(lambda: all(len(peer.get_status()["members"]) == 2 for peer in study), "all members")
    for aucs in ((0.5, 0.5), (0.75,), (1.0, 1.0)):
        round_number = merge_updates(study, study.peers)
        for peer, auc in zip(study, aucs, strict=False):
            peer.request("PUT", f"/v1/rounds/{round_number}/evaluation", {"metrics": {"auc": auc}, "sample_count": 10})
    page.goto(run_json_command("dashboard", consortium[0].path)["url"])
    newest_cell, labels = page.locator("#studies tbody td:nth-child(4)"), page.locator("#comparison text")
    expect(newest_cell).to_have_text("1")

    for peer in study:
        run_json_command("end-training", peer.path)
    for peer in study:
        run_json_command("study", "revert", peer.path, "--round", round_number - 1)
    expect(newest_cell).to_have_text("≈ 0.625")
    assert labels.all_text_contents()[:3] == ["0.5", "0.563", "0.625"]
    expect(page.locator(f"#comparison .estimated[data-round='{round_number - 1}']")).to_be_visible()
