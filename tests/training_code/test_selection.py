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
from swarmledger.code.ignore_rules import parse_rules
from swarmledger.code.selection import select_files
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.shared_files import FileId
from swarmledger.site.directory import Site
from swarmledger.site.study_file import read_study_settings
from tests.support.certificates import Authority


def write_tree(directory, texts):
    for path, text in texts.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_text(text)


def test_generated_files_and_the_secrets_of_the_site_are_left_out(tmp_path):
    run_command("init", tmp_path / "site", "--name", "a", "--outbound-only")
    site = Site(tmp_path / "site")
    generated = [".git/HEAD", "pkg/.git", "pkg/__pycache__/a.pyc", "env/pyvenv.cfg", "env/lib/module.py"]
    secrets = {
        ".env": "PASSWORD=1",
        "copy.txt": site.read_api_token(),
        "key.txt": site.identity_key_path.read_text(),
        "pkg/gpu.token": "x",
        "pkg/gpu.txt": f"trainer-{'0' * 64}\n",
    }
    write_tree(tmp_path, {"train.py": "", "pkg/tokens.py": "", **dict.fromkeys(generated, ""), **secrets})
    selection = select_files(tmp_path, site)
    assert list(selection.files) == ["pkg/tokens.py", "train.py"]
    assert selection.secret_paths == [*secrets, "site"]

    (tmp_path / "train.py").write_text(f"TOKEN = {site.read_read_token()!r}")
    with pytest.raises(SwarmLedgerError, match=r"train\.py contains the secret in .*read\.token"):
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


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
@pytest.mark.parametrize("seed", range(3))
def test_random_pattern_matches_as_in_git(tmp_path, seed):
    generator, names = random.Random(seed), ["a", "7", "B", "-", "]", "[", "é", " ", "!", "a7", "7/b", "a/7/B"]
    tokens = [*"a7B-]/*?![^ \\é", "**", "[[:digit:]]", "[![:lower:]]", "[:upper:]", "[]a]", "[a-]", "[7-B]", "[a-7]"]
    environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "GIT_CONFIG_NOSYSTEM": "1"}
    subprocess.run(["git", "init", "-q", tmp_path], env=environment, check=True)
    for index in range(100):
        text = "".join(generator.choices(tokens, k=generator.randint(1, 4))) + generator.choice(["\n", "\r\n", ""])
        try:
            parse_rules(text.encode())
        except ValueError:
            continue
        write_tree(tmp_path / str(index), {".gitignore": text} | {f"{name}/{name}": "" for name in names})
    arguments = ["git", "ls-files", "-z", "--others", "--exclude-standard"]
    listing = subprocess.check_output(arguments, cwd=tmp_path, env=environment, text=True)
    assert set(select_files(tmp_path, None).files) == set(listing.split("\0")[:-1])


@pytest.mark.parametrize(
    ("create_path", "message"), [(lambda path: path.symlink_to("."), "symbolic link"), (os.mkfifo, "no regular file")]
)
def test_special_file_is_refused_unless_it_is_ignored(tmp_path, create_path, message):
    create_path(tmp_path / "data")
    with pytest.raises(SwarmLedgerError, match=message):
        select_files(tmp_path, None)
    (tmp_path / ".gitignore").write_text("data\n")
    assert list(select_files(tmp_path, None).files) == [".gitignore"]


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
@pytest.mark.parametrize("excludes_name", [".config/git/ignore", "excludes"])
def test_global_excludes_file_has_the_lowest_precedence(tmp_path, monkeypatch, excludes_name):
    monkeypatch.setenv("HOME", str(tmp_path))
    for name in ("XDG_CONFIG_HOME", "GIT_CONFIG_GLOBAL"):
        monkeypatch.delenv(name, raising=False)
    config = "[core]\nexcludesFile = ~/excludes\n" if excludes_name == "excludes" else ""
    write_tree(tmp_path, {".gitconfig": config, excludes_name: "*.csv\n/src/notes\n"})
    write_tree(tmp_path / "repository", {".git/HEAD": "", ".gitignore": "!labels.csv\n"})
    write_tree(
        root := tmp_path / "repository/src", dict.fromkeys(["train.py", "patients.csv", "labels.csv", "notes"], "")
    )
    assert list(select_files(root, None).files) == ["labels.csv", "train.py"]


def test_directory_that_its_repository_ignores_has_only_its_own_rules(tmp_path):
    write_tree(tmp_path, {".git/HEAD": "", ".gitignore": "review/\n*.json\n", "review/config.json": ""})
    assert list(select_files(tmp_path / "review", None).files) == ["config.json"]


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
@pytest.mark.parametrize("seed", range(60))
def test_ignored_files_are_those_of_git(tmp_path, seed):
    generator, names = random.Random(seed), ["a", "data", "b.py"]
    patterns = [*names, "*.py", "*.npy", "data/", "/data", "a/*", "a/**", "**/a/c.npy", "*/", "*", "?.py", "/a/data/"]
    patterns += ["**", "a/**/", "a/**/e", "e  ", "e\\ ", "#e", "[cd].*", "*/a"]
    environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "GIT_CONFIG_NOSYSTEM": "1"}
    subprocess.run(["git", "init", "-q", tmp_path], env=environment, check=True)

    def create_rules():
        return "".join(f"{generator.choice(['', '!'])}{pattern}\n" for pattern in generator.sample(patterns, 3))

    directories = ["/".join(["src", *generator.choices(names, k=generator.randrange(4))]) for _ in range(12)]
    write_tree(tmp_path, {f"{path}/{generator.choice(['c.npy', 'd.py', 'e'])}": "" for path in directories})
    write_tree(tmp_path, {f"{path}/.gitignore": create_rules() for path in directories[:3]})
    write_tree(tmp_path, {".git/info/exclude": create_rules(), ".gitignore": f"{create_rules()}!/src\n"})
    arguments = ["git", "ls-files", "--others", "--exclude-standard"]
    listing = subprocess.run(arguments, cwd=tmp_path / "src", env=environment, capture_output=True, text=True)
    assert set(select_files(tmp_path / "src", None).files) == set(listing.stdout.splitlines())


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
