"""Which files of a directory leave the site."""

import json
import os
import random
import shutil
import subprocess

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from harness.processes import run_command
from swarmledger.cli.code import pack_directory
from swarmledger.code.selection import read_installed_files, select_files
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.shared_files import FileId
from swarmledger.site.directory import Site
from swarmledger.site.study_file import read_study_settings
from tests.support.certificates import Authority


def write_tree(directory, texts):
    for path, text in texts.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_text(text)


def run_git(directory, *arguments):
    options = "-c", "user.name=test", "-c", "user.email=test@example.org", "-c", "protocol.file.allow=always"
    return subprocess.run(
        ["git", *options, *arguments], cwd=directory, check=True, capture_output=True, text=True
    ).stdout


def list_git_files(directory):
    return set(run_git(directory, "ls-files", "-z", "--cached", "--others", "--exclude-standard").split("\0")[:-1])


def create_repository(directory, texts):
    write_tree(directory, texts)
    run_git(directory, "init")
    run_git(directory, "add", "--force", ".")
    run_git(directory, "commit", "-m", "Add the files")
    return directory


@pytest.fixture(autouse=True)
def isolate_git_configuration(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path_factory.mktemp("home")))
    monkeypatch.setenv("GIT_CONFIG_NOSYSTEM", "1")
    for name in ("XDG_CONFIG_HOME", "GIT_CONFIG_GLOBAL"):
        monkeypatch.delenv(name, raising=False)


def test_generated_files_and_the_secrets_of_the_site_are_left_out(tmp_path):
    run_command("init", tmp_path / "site", "--name", "a", "--outbound-only")
    site = Site(tmp_path / "site")
    generated = [".hg/store", "pkg/__pycache__/a.pyc", "env/pyvenv.cfg", "env/lib/module.py"]
    secrets = {
        ".env": "PASSWORD=1",
        "copy.txt": site.read_api_token(),
        "key.txt": site.identity_key_path.read_text(),
        "pkg/gpu.token": "x",
        "pkg/gpu.txt": f"trainer-{'0' * 64}\n",
    }
    write_tree(tmp_path, {"train.py": "", "pkg/tokens.py": "", **dict.fromkeys(generated, ""), **secrets})
    for path in (tmp_path, tmp_path / "pkg"):
        run_git(path, "init")
    selection = select_files(tmp_path, site)
    assert list(selection.files) == ["pkg/tokens.py", "train.py"]
    assert selection.secret_paths == [*secrets, "site"]

    (tmp_path / "train.py").write_text(f"TOKEN = {site.read_read_token()!r}")
    with pytest.raises(SwarmLedgerError, match=r"train\.py contains the secret in .*read\.token"):
        select_files(tmp_path, site)
    (tmp_path / "train.py").write_text(f"HEADER = 'Bearer trainer-{'0' * 64}'")
    with pytest.raises(SwarmLedgerError, match=r"train\.py contains a trainer's token"):
        select_files(tmp_path, site)
    with pytest.raises(SwarmLedgerError, match="is a site directory"):
        select_files(site.path, site)


def test_private_keys_are_left_out_in_every_encoding(tmp_path):
    key, key_format = ec.generate_private_key(ec.SECP256R1()), serialization.PrivateFormat.PKCS8
    pem_text = key.private_bytes(serialization.Encoding.PEM, key_format, serialization.NoEncryption()).decode()
    texts = {"api.txt": f"Bag Attributes\n{pem_text}", "account.json": json.dumps({"key": pem_text})}
    write_tree(tmp_path, texts | dict.fromkeys([".env.local", ".envrc", "agent.toml", "api.pfx"], ""))
    for index, encryption in enumerate([serialization.NoEncryption(), serialization.BestAvailableEncryption(b"x")]):
        (tmp_path / f"{index}.bin").write_bytes(key.private_bytes(serialization.Encoding.DER, key_format, encryption))
    write_tree(tmp_path, {"parser.py": f"LABEL = {pem_text.splitlines()[0]!r}"})
    selection = select_files(tmp_path, None)
    assert (list(selection.files), len(selection.secret_paths)) == (["parser.py"], 8)


def test_body_of_the_api_key_is_refused_and_its_certificate_is_not(tmp_path):
    run_command("init", tmp_path / "site", "--name", "a", "--outbound-only")
    Authority(tmp_path / "ca.pem").enable_https(tmp_path / "site", "localhost")
    certificate_path, key_path = (site := Site(tmp_path / "site")).resolve_tls_paths()
    write_tree(tmp_path, {"code/api.pem": certificate_path.read_text()})
    assert list(select_files(tmp_path / "code", site).files) == ["api.pem"]
    write_tree(tmp_path, {"code/train.py": f"KEY = {key_path.read_text().splitlines()[1:-1]}"})
    with pytest.raises(SwarmLedgerError, match=f"contains the secret in {key_path}"):
        select_files(tmp_path / "code", site)


@pytest.mark.parametrize("pattern", ["[0-9.csv", "[[:number:]].csv", "data\\", "a**/b", "\0d\0a"])
def test_pattern_that_cannot_be_evaluated_is_an_error(tmp_path, pattern):
    (tmp_path / ".gitignore").write_text(f"*.npy\n{pattern}\n")
    with pytest.raises(SwarmLedgerError, match=r"\.gitignore: line 2"):
        select_files(tmp_path, None)


@pytest.mark.parametrize("name", ["repository/.gitignore", "repository/.git/info/exclude", ".config/git/ignore"])
def test_malformed_pattern_outside_the_directory_is_an_error(tmp_path, monkeypatch, name):
    monkeypatch.setenv("HOME", str(tmp_path))
    create_repository(tmp_path / "repository", {"src/train.py": ""})
    write_tree(tmp_path, {name: "data\\\n", "repository/src/data/patients.csv": ""})
    with pytest.raises(SwarmLedgerError, match=f"{name}: line 1 is malformed"):
        select_files(tmp_path / "repository/src", None)


@pytest.mark.parametrize(
    "variables",
    [
        {"XDG_CONFIG_HOME": ""},
        {"XDG_CONFIG_HOME": "", "PATH": "/missing"},
        {"XDG_CONFIG_HOME": "/missing", "GIT_CONFIG_PARAMETERS": "'core.excludesFile=~/.config/git/ignore'"},
    ],
)
def test_global_excludes_file_is_that_of_git(tmp_path, monkeypatch, variables):
    write_tree(tmp_path, {".config/git/ignore": "*.csv", "code/train.py": "", "code/patients.csv": ""})
    for name, value in (variables | {"HOME": str(tmp_path)}).items():
        monkeypatch.setenv(name, value)
    assert list(select_files(tmp_path / "code", None).files) == ["train.py"]


def test_installed_files_may_have_a_malformed_pattern(tmp_path):
    run_command("init", tmp_path / "site", "--name", "a", "--outbound-only")
    write_tree(tmp_path / "code", {".gitignore": "// data\n*.csv\n", "patients.csv": "", "extra.py": ""})
    files = read_installed_files(tmp_path / "code", Site(tmp_path / "site"), [".gitignore"])
    assert files.keys() == {".gitignore", "extra.py"}


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 15])
def test_random_pattern_matches_as_in_git(tmp_path, seed):
    generator, names = random.Random(seed), ["a", "7", "B", "-", "]", "[", "é", " ", "!", "a7", "7/b", "a/7/B"]
    tokens = [*"a7B-]/*?![^ \\é", "**", "[[:digit:]]", "[![:lower:]]", "[:upper:]", "[]a]", "[a-]", "[7-B]", "[a-7]"]
    for index in range(100):
        text = "".join(generator.choices(tokens, k=generator.randint(1, 4))) + generator.choice(["\n", "\r\n", ""])
        write_tree(tmp_path / str(index), {".gitignore": text} | {f"{name}/{name}": "" for name in names})
        try:
            select_files(tmp_path / str(index), None)
        except SwarmLedgerError as error:
            assert "is malformed" in str(error)
            shutil.rmtree(tmp_path / str(index))
    paths_without_repository = set(select_files(tmp_path, None).files)
    run_git(tmp_path, "init")
    assert paths_without_repository == set(select_files(tmp_path, None).files) == list_git_files(tmp_path)


@pytest.mark.parametrize(
    ("create_path", "message"), [(lambda path: path.symlink_to("."), "symbolic link"), (os.mkfifo, "no regular file")]
)
def test_special_file_is_refused_unless_it_is_ignored(tmp_path, create_path, message):
    create_path(tmp_path / "data")
    with pytest.raises(SwarmLedgerError, match=message):
        select_files(tmp_path, None)
    (tmp_path / ".gitignore").write_text("data\n")
    assert list(select_files(tmp_path, None).files) == [".gitignore"]


@pytest.mark.parametrize("is_repository", [False, True])
@pytest.mark.parametrize("excludes_name", [".config/git/ignore", "excludes"])
def test_global_excludes_file_has_the_lowest_precedence(tmp_path, monkeypatch, excludes_name, is_repository):
    monkeypatch.setenv("HOME", str(tmp_path))
    config = "[core]\nexcludesFile = ~/excludes\n" if excludes_name == "excludes" else ""
    write_tree(tmp_path, {".gitconfig": "[include]\npath = included\n", "included": config})
    write_tree(tmp_path, {excludes_name: "*.csv\n/src/notes\n"})
    write_tree(root := tmp_path / "code", {".gitignore": "\ufeff!labels.csv\n"})
    write_tree(root / "src", dict.fromkeys(["train.py", "patients.csv", "labels.csv", "notes"], ""))
    if is_repository:
        run_git(root, "init")
        assert list(select_files(root / "src", None).files) == ["labels.csv", "train.py"]
    assert list(select_files(root, None).files) == [".gitignore", "src/labels.csv", "src/train.py"]


def test_directory_that_its_repository_ignores_is_refused(tmp_path):
    create_repository(tmp_path, {".gitignore": "experiments/\n*.csv\n"})
    write_tree(root := tmp_path / "experiments/tumor", {"train.py": "", "patients.csv": ""})
    with pytest.raises(SwarmLedgerError, match="ignores all of"):
        select_files(root, None)


@pytest.mark.parametrize("pattern", ["review/", "*.json"])
def test_installed_files_do_not_depend_on_the_patterns_of_the_receiver(tmp_path, pattern):
    run_command("init", tmp_path / "site", "--name", "a", "--outbound-only")
    repository = create_repository(tmp_path / "repository", {".gitignore": pattern})
    write_tree(repository / "review", {"config.json": "", "extra.py": ""})
    files = read_installed_files(repository / "review", Site(tmp_path / "site"), ["config.json", "missing.py"])
    assert files.keys() == {"config.json", "extra.py"}


@pytest.mark.parametrize("layout", ["worktree", "submodule", "parent_of_submodule", "ignorecase"])
def test_exclude_file_applies_in_every_layout(tmp_path, monkeypatch, layout):
    root = checkout = create_repository(tmp_path / "repository", {"train.py": ""})
    if layout == "worktree":
        run_git(checkout, "worktree", "add", root := tmp_path / "worktree")
    elif layout == "ignorecase":
        run_git(checkout, "config", "core.ignorecase", "true")
    else:
        project = create_repository(tmp_path / "project", {"README": ""})
        run_git(project, "submodule", "add", checkout, "trainer")
        root = project / "trainer"
    exclude_path = root / run_git(root, "rev-parse", "--git-path", "info/exclude").strip()
    write_tree(root, {exclude_path: "*.CSV" if layout == "ignorecase" else "*.csv", ":(top)patients.csv": ""})
    monkeypatch.setenv("GIT_DIR", str(tmp_path / "other"))
    selection = select_files(root.parent if layout == "parent_of_submodule" else root, None)
    assert [path.removeprefix("trainer/") for path in selection.files if path[0].islower()] == ["train.py"]
    assert not any(path.endswith(".csv") for path in selection.files) and not selection.omitted_paths


def test_nested_repository_is_subject_to_the_enclosing_patterns(tmp_path):
    create_repository(tmp_path, {".gitignore": "*.csv"})
    write_tree(create_repository(tmp_path / "library", {"model.py": ""}), {"patients.csv": ""})
    assert list(select_files(tmp_path, None).files) == [".gitignore", "library/model.py"]


@pytest.mark.parametrize("pattern", ["*.json", "config/"])
def test_tracked_file_that_a_pattern_matches_is_refused(tmp_path, pattern):
    create_repository(tmp_path, {".gitignore": pattern, "config/settings.json": ""})
    with pytest.raises(SwarmLedgerError, match=r"Git tracks .* config/settings\.json"):
        select_files(tmp_path, None)
    run_git(tmp_path, "rm", "--cached", "config/settings.json")
    assert list(select_files(tmp_path, None).files) == [".gitignore"]


def test_shipped_files_and_omitted_tracked_files_are_listed(tmp_path, capsys):
    create_repository(tmp_path, {".gitignore": "data/", "data/.gitkeep": "", "deleted.py": "", "model.pyc": ""})
    (tmp_path / "deleted.py").unlink()
    pack_directory(tmp_path, None)
    assert capsys.readouterr().err.splitlines() == [
        *(
            f"{tmp_path / name} is tracked by Git, but is left out"
            for name in ("data/.gitkeep", "deleted.py", "model.pyc")
        ),
        "The study's sites receive these files:",
        "  .gitignore (5 bytes)",
    ]


def test_repository_that_git_cannot_read_is_refused(tmp_path, monkeypatch):
    write_tree(tmp_path, {".git": "gitdir: missing", "patients.csv": ""})
    with pytest.raises(SwarmLedgerError, match="cannot determine which files Git ignores"):
        select_files(tmp_path, None)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(SwarmLedgerError, match="install Git"):
        select_files(tmp_path, None)


@pytest.mark.parametrize("seed", range(60))
def test_ignored_files_are_those_of_git(tmp_path, seed):
    generator, names = random.Random(seed), ["a", "data", "b.py"]
    patterns = [*names, "*.py", "*.npy", "data/", "/data", "a/*", "a/**", "**/a/c.npy", "*/", "*", "?.py", "/a/data/"]
    patterns += ["**", "a/**/", "a/**/e", "e  ", "e\\ ", "#e", "[cd].*", "*/a"]

    def create_rules():
        return "".join(f"{generator.choice(['', '!'])}{pattern}\n" for pattern in generator.sample(patterns, 3))

    directories = ["/".join(["src", *generator.choices(names, k=generator.randrange(4))]) for _ in range(12)]
    write_tree(tmp_path, {f"{path}/{generator.choice(['c.npy', 'd.py', 'e'])}": "" for path in directories})
    write_tree(tmp_path, {f"{path}/.gitignore": create_rules() for path in directories[:3]})
    paths_without_repository = set(select_files(root := tmp_path / "src", None).files)
    run_git(tmp_path, "init")
    assert paths_without_repository == list_git_files(root)

    write_tree(tmp_path, {".git/info/exclude": create_rules(), ".gitignore": f"{create_rules()}!/src\n"})
    run_git(tmp_path, "config", "core.ignorecase", generator.choice(["true", "false"]))
    write_tree(root, {"C.NPY": ""})
    assert set(select_files(root, None).files) == list_git_files(root)

    run_git(root, "add", "--force", generator.choice(sorted(root.rglob("[cde]*"), key=str)))
    if run_git(root, "ls-files", "--cached", "--ignored", "--exclude-standard", ":!*.gitignore"):
        with pytest.raises(SwarmLedgerError, match="Git tracks"):
            select_files(root, None)
    else:
        selection = select_files(root, None)
        assert {*selection.files, *selection.omitted_paths} == list_git_files(root)


@pytest.mark.parametrize(
    ("text", "has_archive", "message"),
    [
        ('[code]\ncommand = ["python"]', False, "pass --code DIR"),
        ("", True, r"--code needs the table \[code\]"),
        ('[code]\ncommand = "python train.py"', True, r"command = \["),
        ("[code]\ncommand = []", True, "code.command"),
        ('[code]\ncommand = ["python", 1]', True, "code.command"),
        ('[code]\ncommand = ["python"]\nmax_rounds = 3', True, "move it above"),
        ('[code]\ncommand = ["python"]\narchive_hash = "0"', True, "only the key command"),
    ],
)
def test_code_table_needs_a_command_and_an_archive(tmp_path, text, has_archive, message):
    (tmp_path / "study.toml").write_text(f'name = "study"\n{text}\n')
    with pytest.raises(SwarmLedgerError, match=message):
        read_study_settings(tmp_path / "study.toml", FileId(bytes(32), 1) if has_archive else None)
