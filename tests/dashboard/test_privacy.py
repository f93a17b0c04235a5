"""The privacy budget on the dashboard, in a browser."""

import pytest
from playwright.sync_api import expect

from swarmledger import Client
from tests.support.cluster import run_json_command

pytestmark = pytest.mark.slow


def test_page_shows_each_sites_epsilon(create_cluster, page):
    pytest.importorskip("dp_accounting")
    (peer,) = create_cluster(1, privacy={"epsilon": 8, "delta": 1e-5}).peers
    page.goto(run_json_command("dashboard", peer.path)["url"])
    Client(peer.path).create_privacy_run(1.1, 0.01).take_steps(1000)
    expect(page.locator("#privacy")).to_contain_text(f"{peer.name}: epsilon 1.711771 of 8")
