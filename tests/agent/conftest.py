import shutil
from pathlib import Path

import pytest

from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.support.agents import AgentProcess


@pytest.fixture
def code_directory(tmp_path):
    (path := tmp_path / "code").mkdir()
    shutil.copy(Path(__file__).with_name("trainer.py"), path / "train.py")
    return path


@pytest.fixture
def create_agent():
    """Return the constructor of AgentProcess. No trainer may ever be doubled, and no agent may log a traceback."""
    agents = []

    def create(*arguments, **options):
        agents.append(AgentProcess(*arguments, **options))
        return agents[-1]

    yield create
    for agent in agents:
        agent.close()
        print(agent.format_logs())
    for agent in agents:
        assert not (agent.data_path / "doubled").exists()
        assert not agent.log_path.exists() or "Traceback" not in agent.log_path.read_text()
