"""A study's code on the dashboard, in a browser."""

import pytest
from playwright.sync_api import expect

from tests.support.cluster import run_json_command

pytestmark = pytest.mark.slow


def test_page_shows_whether_this_site_has_approved_the_code(create_cluster, page, tmp_path):
    (peer,) = create_cluster(1).peers
    (tmp_path / "source").mkdir()
    (tmp_path / "source/train.py").write_text("")
    page.goto(run_json_command("dashboard", peer.path)["url"])
    proposal = run_json_command("code", "propose", peer.path, tmp_path / "source", "--command", "python train.py")
    expect(page.locator("#code")).to_have_text(f"code {proposal['code_hash'][:12]}: approved here")
    run_json_command("code", "revoke", peer.path)
    expect(page.locator("#code")).to_contain_text("revoked here")
