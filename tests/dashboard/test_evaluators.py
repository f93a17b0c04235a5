"""The page shows an evaluator's score beside the members' mean, as text."""

from playwright.sync_api import expect

from swarmledger import Client
from tests.dashboard.pages import BROWSER_MARKS, get_login_url
from tests.support.cluster import run_json_command

pytestmark = BROWSER_MARKS


def test_page_shows_the_score_apart(create_cluster, page):
    cluster = create_cluster(1)
    member, evaluator = cluster[0], cluster.add_site("lab <b>")
    run_json_command("member", "add", member.path, evaluator.path / "member.json", "--role", "evaluator")
    evaluator.start()
    Client(member.path).submit_evaluation(0, {"auc": 0.92})
    Client(evaluator.path).submit_evaluation(0, {"auc": 0.6})
    page.goto(get_login_url(evaluator))
    expect(page.locator("#evaluators li")).to_have_text(["lab <b>Round 0: auc 0.6 · in no mean"])
    expect(page.locator("#best")).to_contain_text("0.92, the highest aucEvaluatorlab <b>: auc 0.6")
