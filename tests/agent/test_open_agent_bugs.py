"""Known issues of the agent and of its trainers' access. Each test states the right behavior."""

import shlex
import time

import pytest

from tests.agent.test_isolation import run_shell_script
from tests.agent.test_reports import send_report
from tests.support.cluster import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def peer(create_cluster):
    return create_cluster(1, close_early=True)[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a queued trainer suppresses no_merge without a limit")
@pytest.mark.parametrize("state", ["waiting", "starting"], ids=["occupied_slot", "pending_job"])
def test_trainer_that_stays_queued_raises_a_warning(create_cluster, state):
    cluster = create_cluster(2, round_interval_seconds=0.5, min_updates=1)
    cluster[0].wait_for_state("ready")
    wait_until(lambda: send_report(cluster[0], state) and cluster[1].get_status()["agents"], "the report")
    cluster.start_trainers(cluster[1:])
    wait_until(lambda: send_report(cluster[0], state) and cluster[1].has_update(1), "the other site's update")
    started_at = time.monotonic()
    wait_until(lambda: send_report(cluster[0], state) and time.monotonic() > started_at + 10, "20 intervals")
    warnings = send_report(cluster[0], state)["status"]["warnings"]
    assert any("end-training" in warning and "queue" in warning for warning in warnings)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trainer runs as the agent's user")
def test_shipped_code_cannot_change_the_other_files_of_the_agents_user(peer, create_agent, code_directory, tmp_path):
    (path := tmp_path / "sitecustomize.py").touch()
    run_shell_script(peer, create_agent, code_directory, f"echo changed > {shlex.quote(str(path))}; touch result")
    assert path.read_text() == ""
