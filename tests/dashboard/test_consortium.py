"""A consortium's page, in a browser."""

import pytest
from playwright.sync_api import expect

from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.support.cluster import run_json_command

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
