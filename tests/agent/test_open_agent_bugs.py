"""Known issues of the agent and of its trainers' access. Each test states the right behavior."""

import shlex
from unittest import mock

import pytest

from swarmledger.peer.agents import is_in_progress
from tests.agent.test_isolation import run_shell_script

pytestmark = pytest.mark.slow


@pytest.fixture
def peer(create_cluster):
    return create_cluster(1, close_early=True)[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trainer runs as the agent's user")
def test_shipped_code_cannot_change_the_other_files_of_the_agents_user(peer, create_agent, code_directory, tmp_path):
    (path := tmp_path / "sitecustomize.py").touch()
    run_shell_script(peer, create_agent, code_directory, f"echo changed > {shlex.quote(str(path))}; touch result")
    assert path.read_text() == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a peer does not hear the other groups' versions")
def test_study_of_several_groups_is_not_in_progress_before_its_first_merge():
    view = mock.Mock(**{"history.last_updates": (), "state.round": 1, "state.members.group_count": 2})
    view.get_online_members.return_value = {}
    assert not is_in_progress(view)
