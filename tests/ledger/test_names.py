"""The ledger's rules for names do not depend on the interpreter's Unicode version."""

import random
import sys
import unicodedata

import pytest
from msgspec.structs import replace

from swarmledger import Client
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.studies import apply_study_operation
from swarmledger.ledger.commands.study_records import ProposeStudies
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.members import check_member, normalize_name, split_address
from swarmledger.ledger.names import is_normalized, is_printable
from swarmledger.ledger.statistics import ArraySpec, check_layout, check_name
from tests.ledger.builders import Study
from tests.ledger.test_published_models import PUBLICATION
from tests.support.cluster import run_command, run_json_command, wait_until

UNICODE_15_CHARACTER = "\U0001fa77"
UNASSIGNED_CHARACTER = "\U00050000"
# It accepts UNASSIGNED_CHARACTER in a request, as a Python with a later Unicode version would.
LATER_PYTHON_COMMAND = (
    sys.executable,
    "-c",
    "from swarmledger.ledger import statistics; statistics.check_name = statistics.check_recorded_name; "
    "import swarmledger.__main__",
)


@pytest.mark.parametrize("character", [UNICODE_15_CHARACTER, UNASSIGNED_CHARACTER])
def test_name_that_a_later_python_commits_is_valid_under_every_python(character):
    study = Study()
    study.commit_operation([0], replace(PUBLICATION, name=f"baseline {character}"))
    assert [model.name for model in study.state.command_state.published_models] == [f"baseline {character}"]
    check_layout((ArraySpec(character, "int64", (1,)),))
    check_member(replace(study.state.members[0], name=character))
    assert split_address(f"{character}.example:1") == (f"{character}.example", 1)


@pytest.mark.parametrize("character", [UNASSIGNED_CHARACTER, "\u2066"])
def test_request_refuses_what_this_interpreter_cannot_print(character):
    with pytest.raises(LedgerError, match="printable text"):
        check_name("a name", character)


@pytest.mark.slow
def test_site_uses_the_names_that_a_later_python_has_committed(create_cluster):
    cluster, name = create_cluster(3, start=False, start_paused=True), f"a{UNASSIGNED_CHARACTER}"
    cluster[0].command = LATER_PYTHON_COMMAND
    cluster.start()
    clients = [Client(peer.path) for peer in cluster]
    for character in (UNASSIGNED_CHARACTER, "\u2066"):
        for statistic_name, array_name in ((character, "a"), ("a", character)):
            with pytest.raises(RequestError, match="printable text"):
                clients[1].submit_statistics(statistic_name, {array_name: 1})
    options = cluster.model_path, "--name", name, "--all-tensors"
    assert "printable text" in run_command("model", "publish", cluster[1].path, *options, check=False).stderr
    run_command("model", "publish", cluster[0].path, *options)
    clients[0].submit_statistics(name, {name: 1})
    for peer, client in zip(cluster[1:], clients[1:], strict=True):
        wait_until(lambda peer=peer: run_json_command("statistics", "list", peer.path)["statistics"], "the definition")
        client.submit_statistics(name, {name: 1})
    assert clients[1].get_statistics(name)[name] == 3
    assert clients[1].get_published_weights(name)
    clients[1].submit_published_evaluation(name, {"auc": 0.5}, 10)


@pytest.mark.parametrize("character", ["\n", "\x1b", "\x85", "\xa0", "\u200b", "\u2028", "\u202e", "\ue000"])
def test_ledger_refuses_control_characters(character):
    with pytest.raises(LedgerError, match="printable text"):
        Study().commit_operation([0], replace(PUBLICATION, name=f"a{character}b"))


def test_ledger_accepts_every_character_that_this_interpreter_prints():
    assert is_printable("".join(filter(str.isprintable, map(chr, range(sys.maxunicode + 1)))))


def test_ledger_accepts_every_name_that_this_interpreter_has_normalized():
    generator, characters = random.Random(0), list(map(chr, range(sys.maxunicode + 1)))
    marks = list(filter(unicodedata.combining, characters))
    decomposed = [unicodedata.normalize("NFD", item) for item in characters if unicodedata.decomposition(item)]
    for _ in range(5_000):
        name = "".join(generator.choice(generator.choice([marks, decomposed])) for _ in range(3))
        assert is_normalized(normalize_name(name)), ascii(name)
    assert not is_normalized("e\u0301") and not is_normalized(" a")


@pytest.mark.parametrize(
    ("format_version", "names", "expected_count"),
    [(6, ("\u00c9", "\u00e9"), 1), (6, ("\u2c00", "\u2c30"), 2), (5, ("\u2c00", "\u2c30"), 1)],
)
def test_only_format_5_folds_study_names_by_a_later_unicode_version(format_version, names, expected_count):
    members, catalog = Study().state.members, ()
    for name in names:
        operation = ProposeStudies((name,), (hash_value(name),), (), 2, (bytes(16),))
        catalog = apply_study_operation(catalog, members, members[0], operation, get_format_rules(format_version))
    assert len(catalog) == expected_count
