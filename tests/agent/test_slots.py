"""The order of `assign_slots` lets every viable study finish, and agent.toml refuses bad input."""

import random

import pytest

from swarmledger.agent.config import read_config
from swarmledger.agent.slots import SlotRequest, assign_slots
from swarmledger.errors import SwarmLedgerError


@pytest.mark.parametrize("seed", range(50))
def test_every_approved_study_finishes(seed):
    """Each study needs all of its sites for each of its three rounds. Some approvals never come."""
    generator = random.Random(seed)
    slot_counts = [generator.randint(1, 2) for _ in range(5)]
    members = {f"study-{index}": generator.sample(range(5), generator.randint(1, 5)) for index in range(8)}
    pending = [(name, site) for name, sites in members.items() for site in sites if generator.random() < 0.95]
    generator.shuffle(pending)
    approvals, rounds, running = set(), dict.fromkeys(members, 0), [[] for _ in slot_counts]

    def is_viable(name):
        return all((name, site) in approvals for site in members[name])

    for _ in range(2000):
        if pending and generator.random() < 0.3:
            approvals.add(pending.pop())
        site = generator.randrange(5)
        names = [name for name in members if (name, site) in approvals and rounds[name] < 3]
        requests = [SlotRequest(name, is_viable(name), rounds[name] > 0, name in running[site]) for name in names]
        running[site] = assign_slots(generator.sample(requests, len(requests)), slot_counts[site])
        assert len(running[site]) <= slot_counts[site]
        for name in running[site]:
            rounds[name] += all(name in running[member] for member in members[name])
    assert {name for name in members if rounds[name] >= 3} == set(filter(is_viable, members))


def test_tables_of_matching_studies_override_the_defaults(tmp_path):
    (tmp_path / "agent.toml").write_text(
        'sbatch_options = ["-p", "a"]\ngpus = ["0", "1"]\nenvironment = { A = "1", B = "1" }\n'
        '[studies."cv-*"]\nsbatch_options = []\nenvironment = { B = "2" }\n'
    )
    config = read_config(tmp_path, None)
    assert (config.slot_count, read_config(tmp_path, 1).slot_count) == (2, 1)
    fold, other = config.resolve_options("cv-0"), config.resolve_options("other")
    assert (fold.environment, fold.sbatch_options) == ({"A": "1", "B": "2"}, [])
    assert (other.environment, other.sbatch_options) == ({"A": "1", "B": "1"}, ["-p", "a"])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("slot = 1", "slot"),
        ("slots = 0", "slots"),
        ('slots = 2\ngpus = ["0"]', "gpus"),
        ('command_prefix = "docker run"', "command_prefix"),
        ("environment = { A = 1 }", "environment"),
        ('environment = { "A=B" = "1" }', "A=B"),
        ('environment = { A = "\\u0000" }', "environment"),
        ('studies.a.environment.SWARMLEDGER_CODE_HASH = "0"', "sets SWARMLEDGER_CODE_HASH itself"),
        ("studies.a.slots = 2", "slots"),
    ],
)
def test_invalid_config_names_the_key(tmp_path, text, message):
    (tmp_path / "agent.toml").write_text(text)
    with pytest.raises(SwarmLedgerError, match=f"agent.toml.*{message}"):
        read_config(tmp_path, None)
