"""Both pages show what the members' agents report."""

import pytest
from playwright.sync_api import expect

from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.support.cluster import run_json_command

pytestmark = pytest.mark.slow


def test_pages_show_the_state_and_exit_code_of_another_site(create_consortium, page):  # noqa: F811
    consortium = create_consortium(2)
    study = consortium.create_study("first")
    page.goto(run_json_command("dashboard", study[0].path)["url"])
    expect(page.locator("#study")).to_have_text("first")
    expect(page.locator("#agents-panel")).to_be_hidden()
    study[1].request("PUT", "/v1/agent", {"report": {"state": "finished", "exit_code": 3}})
    expect(page.locator("#agents li")).to_have_text(["finished, last exit code 3site-0001"])
    page.goto(run_json_command("dashboard", consortium[0].path)["url"])
    expect(page.locator("#agents li")).to_have_text(["first: finished, last exit code 3site-0001"])
