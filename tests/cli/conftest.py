import json

import pytest

from swarmledger.cli.main import main
from swarmledger.cli.score_confirmation import OUTDATED_SCORES_NOTE


class CommandRunner:
    """Runs commands in this process, which saves the start-up time of an interpreter."""

    def __init__(self, capsys):
        self._capsys = capsys

    def invoke(self, *arguments):
        with pytest.raises(SystemExit) as exit_info:
            main([str(argument) for argument in arguments])
        return exit_info.value.code or 0, *self._capsys.readouterr()

    def get_output(self, *arguments):
        exit_code, stdout, stderr = self.invoke(*arguments)
        assert (exit_code, stderr) == (0, "")
        return stdout

    def get_unconfirmed_csv(self, site_directory, *options):
        exit_code, stdout, stderr = self.invoke("log", site_directory, "--csv", *options)
        assert (exit_code, stderr) == (0, OUTDATED_SCORES_NOTE + "\n")
        return stdout

    def get_json(self, *arguments):
        return json.loads(self.get_output(*arguments, "--json"))

    def get_error(self, *arguments):
        exit_code, _, stderr = self.invoke(*arguments)
        assert exit_code != 0
        assert stderr.startswith("error: ")
        assert stderr.count("\n") == 1
        return stderr


@pytest.fixture
def cli(capsys, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    # `main` sets this variable; registering it restores the previous value after the test.
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    return CommandRunner(capsys)
