"""Which models have a difference file, and how much space it keeps."""

import pytest

from swarmledger import tuning
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.storage.differences import DifferenceView, DifferenceWriter, compute_difference_capacity
from swarmledger.storage.disk import LocalDisk


@pytest.mark.parametrize(
    ("row_count", "encoding", "has_file"), [(32768, "int8", True), (1024, "int8", False), (32768, "lossless", False)]
)
def test_only_a_large_16_bit_model_has_an_int8_difference(row_count, encoding, has_file):
    layout = ModelLayout([TensorSpec("weight", "BF16", (row_count, 1024))])
    assert bool(compute_difference_capacity(layout, encoding)) == has_file


def test_synced_difference_frees_its_unused_capacity(tmp_path, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_BATCH_BYTES", 0)
    layout, disk, data = ModelLayout([TensorSpec("weight", "BF16", (16, 32))]), LocalDisk(tmp_path), b"ab" * 512
    file, base_file = (disk.open_file(name, create=True) for name in ("difference", "base"))
    file.resize(10_000)
    base_file.resize(layout.file_size)
    writer = DifferenceWriter("difference", file, 10_000, layout, bytes(32))
    [offset] = writer.add_chunks({0: (data, bytes(16), "")}).values()
    writer.sync_file()
    assert file.get_size() == offset + len(data)
    assert DifferenceView(file, base_file, layout).read(layout.header_size, len(data)) == data
