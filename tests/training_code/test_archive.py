"""The archive's format, and what its parser refuses."""

import io
import random
import tarfile

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from swarmledger.code import archive
from swarmledger.code.archive import CodeFile, create_archive, hash_archive, parse_archive, write_files
from swarmledger.code.difference import list_changes
from swarmledger.code.selection import select_files
from swarmledger.errors import SwarmLedgerError

FILES = {"train.py": CodeFile(b"print(1)\n"), f"données/{'x' * 120}.sh": CodeFile(b"exit\n", True)}
NAMES = st.text("abé漢 .-_", min_size=1, max_size=60).filter(lambda name: name not in (".", ".."))
PATHS = st.lists(NAMES, min_size=1, max_size=4).map("/".join)
CONTENTS = st.integers(0, 1100).map(lambda size: random.Random(size).randbytes(size))
FILE_SETS = st.dictionaries(PATHS, st.builds(CodeFile, CONTENTS, st.booleans()), min_size=1, max_size=6)
seeded = settings(max_examples=100, derandomize=True, deadline=None, database=None)


def create_tar(*members, mode="w"):
    """Each member is a path, or a dictionary of `TarInfo` attributes."""
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode=mode) as tar:
        for attributes in members:
            member = tarfile.TarInfo("file")
            for name, value in ({"name": attributes} if isinstance(attributes, str) else attributes).items():
                setattr(member, name, value)
            tar.addfile(member)
    return buffer.getvalue()


def test_archive_has_the_same_hash_in_every_release():
    assert hash_archive(create_archive(FILES)) == "9e0ad107202770f50d97b46bacd2208faa127cdc54ab5809fc0f20244f5750b1"


@seeded
@given(FILE_SETS)
def test_unpacked_files_give_the_same_archive(tmp_path_factory, files):
    assume(not any(other.startswith(f"{path}/") for path in files for other in files))
    content, directory = create_archive(files), tmp_path_factory.mktemp("code")
    assert content == create_archive(dict(reversed(files.items())))
    assert parse_archive(content) == files
    write_files(files, directory)
    assert create_archive(select_files(directory, None).files) == content
    with tarfile.open(fileobj=io.BytesIO(content)) as tar:
        assert {item.name: tar.extractfile(item).read() for item in tar} == {k: v.content for k, v in files.items()}


@pytest.mark.parametrize(
    ("members", "message"),
    [
        (["/etc/passwd"], "is absolute"),
        (["../file"], "'..' component"),
        (["a/../../file"], "'..' component"),
        (["./file"], "'..' component"),
        (["a//file"], "empty"),
        (["a\\..\\file"], "backslash"),
        (["file\x1b[2J"], "control character"),
        (["file\udcff"], "invalid UTF-8"),
        (["a" * 256], "exceeds"),
        ([".GIT/config"], "reserved"),
        (["__pycache__/model.cpython-311.pyc"], "reserved"),
        (["file", "file"], "same file"),
        (["File", "file"], "same file"),
        (["\xe9", "e\u0301"], "same file"),
        (["a", "a/file"], "below it"),
        ([{"type": tarfile.SYMTYPE, "linkname": "/etc"}], "link"),
        (["a", {"type": tarfile.LNKTYPE, "linkname": "a"}], "link"),
        ([{"type": tarfile.CHRTYPE}], "special file"),
        ([{"type": tarfile.FIFOTYPE}], "special file"),
        ([{"pax_headers": {"path": "../file"}}], "'..' component"),
        # The message depends on the patch level of `tarfile`.
        ([{"pax_headers": {"size": "-512"}}], "size|no uncompressed tar|damaged header"),
        ([{"pax_headers": {"size": str(2**40)}}], "invalid size"),
        ([{"pax_headers": {"GNU.sparse.map": "0,1", "GNU.sparse.size": str(2**40)}}], "special file"),
        ([], "no files"),
    ],
)
def test_unsafe_archive_is_refused(members, message):
    with pytest.raises(SwarmLedgerError, match=message):
        parse_archive(create_tar(*members))


def test_compressed_and_oversized_archives_are_refused(monkeypatch):
    with pytest.raises(SwarmLedgerError, match="no uncompressed tar"):
        parse_archive(create_tar("file", mode="w:gz"))
    monkeypatch.setattr(archive, "MAX_FILE_COUNT", 2)
    with pytest.raises(SwarmLedgerError, match="more than 2 files"):
        parse_archive(create_tar("a", "b", "c"))
    monkeypatch.setattr(archive, "MAX_CODE_ARCHIVE_BYTES", 10_000)
    with pytest.raises(SwarmLedgerError, match="the limit is 10000"):
        parse_archive(create_tar("a"))
    with pytest.raises(SwarmLedgerError, match=r"largest files are data\.npy"):
        create_archive({"train.py": CodeFile(b"1"), "data.npy": CodeFile(bytes(10_000))})


def test_damaged_archive_is_refused_or_stays_inside_its_directory(tmp_path):
    generator, original, accepted_count = random.Random(0), create_archive(FILES), 0
    for index in range(1500):
        content = bytearray(original)
        for _ in range(generator.randint(1, 4)):
            content[generator.randrange(3072)] = generator.choice(b"\0\n\x80\xff/.-= 0127xgLKS")
        for offset in (0, 1024, 2048):
            # A valid checksum lets the damage reach the parser of the fields.
            content[offset + 148 : offset + 156] = b" " * 8
            content[offset + 148 : offset + 156] = b"%06o\0 " % sum(content[offset : offset + 512])
        try:
            files = parse_archive(bytes(content[: generator.choice([None, None, generator.randrange(3072)])]))
        except SwarmLedgerError:
            continue
        accepted_count += 1
        write_files(files, directory := tmp_path / str(index))
        assert {str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()} == files.keys()
    assert 0 < accepted_count == len(list(tmp_path.iterdir())) < 1500


def test_unpacking_replaces_nothing(tmp_path):
    (tmp_path / "train.py").write_text("mine")
    with pytest.raises(SwarmLedgerError, match="no empty directory"):
        write_files(FILES, tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["mine"]


@seeded
@given(*[st.builds(CodeFile, st.lists(st.sampled_from(b"a\n\r\x0c\xff\0"), max_size=6).map(bytes), st.booleans())] * 2)
def test_every_change_of_a_file_has_a_line_in_the_difference(old, new):
    changes = list_changes({"file": old}, {"file": new})
    assert [len(change.lines) > 2 for change in changes] == [True] * (old != new)
