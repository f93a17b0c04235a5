import contextlib
import errno
import os

import pytest

from swarmledger import files
from swarmledger.errors import SwarmLedgerError


@pytest.mark.parametrize("error_number", [errno.EINVAL, errno.EIO])
def test_write_tolerates_only_an_unsupported_directory_fsync(tmp_path, monkeypatch, error_number):
    def fail_sync(path):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(files, "sync_directory", fail_sync)
    with pytest.raises(SwarmLedgerError) if error_number == errno.EIO else contextlib.nullcontext():
        files.write_file(tmp_path / "model", b"content")
    assert (tmp_path / "model").read_bytes() == b"content"
