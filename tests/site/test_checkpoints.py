import gzip
import hashlib
import json
import pickle

import numpy as np
import pytest
import safetensors.numpy

from swarmledger.errors import SwarmLedgerError
from swarmledger.site.checkpoints import check_complete_checkpoint
from swarmledger.site.model_file import ModelFile

WEIGHTS = {"a": np.arange(5, dtype=np.float16), "b": np.arange(3000, dtype=np.float32), "c": np.array(7, np.int64)}
FIRST_SHARD, SECOND_SHARD = (f"model-0000{number}-of-00002.safetensors" for number in (1, 2))
WEIGHT_MAP = {"a": FIRST_SHARD, "b": SECOND_SHARD, "c": FIRST_SHARD}


def write_shards(directory, weight_map=WEIGHT_MAP):
    for shard_name in weight_map.values():
        tensors = {name: WEIGHTS[name] for name in weight_map if weight_map[name] == shard_name}
        safetensors.numpy.save_file(tensors, directory / shard_name, {"format": "pt"})
    index_path = directory / "model.safetensors.index.json"
    index_path.write_text(json.dumps({"metadata": {"total_size": 12018}, "weight_map": weight_map}))
    return index_path


def test_shards_have_the_hash_of_the_whole_model(tmp_path):
    for path in (write_shards(tmp_path), tmp_path):
        check_complete_checkpoint(path)
        assert ModelFile(path).compute_digest().model_hash == hashlib.sha256(safetensors.numpy.save(WEIGHTS)).digest()


def test_one_shard_is_recognized_by_its_index_or_its_name(tmp_path):
    write_shards(tmp_path).unlink()
    with pytest.raises(SwarmLedgerError, match="one of 2 shards"):
        check_complete_checkpoint(tmp_path / FIRST_SHARD)
    write_shards(tmp_path, {"a": "encoder.safetensors", "b": "head.safetensors"})
    with pytest.raises(SwarmLedgerError, match=r"one of 2 shards; pass --model .*index\.json"):
        check_complete_checkpoint(tmp_path / "head.safetensors")
    with pytest.raises(SwarmLedgerError, match="several checkpoints"):
        ModelFile(tmp_path)
    write_shards(tmp_path, {"a": "model-00001-of-00001.safetensors"})
    check_complete_checkpoint(tmp_path / "model-00001-of-00001.safetensors")


@pytest.mark.parametrize(
    ("weight_map", "message"),
    [
        (WEIGHT_MAP | {"d": "absent.safetensors"}, "'absent.safetensors', which is not a file"),
        (WEIGHT_MAP | {"b": f"./{SECOND_SHARD}"}, "not a file in its directory"),
        (WEIGHT_MAP | {"d": FIRST_SHARD}, "tensor 'd' is missing from the shard"),
        ({"a": FIRST_SHARD}, "tensor 'c' is not listed for the shard"),
        ({"a": 1}, "expected a string"),
        (None, "no weight_map"),
    ],
)
def test_index_must_match_its_shards(tmp_path, weight_map, message):
    index_path = write_shards(tmp_path)
    index_path.write_text(json.dumps({"weight_map": weight_map}))
    with pytest.raises(SwarmLedgerError, match=message):
        ModelFile(index_path)


@pytest.mark.parametrize(
    ("write_content", "message"),
    [
        (lambda file: np.savez(file, **WEIGHTS), "ZIP archive.*save_model.*save_file"),
        (lambda file: np.save(file, WEIGHTS["a"]), "NumPy array"),
        (lambda file: pickle.dump(WEIGHTS, file), "pickle"),
        (lambda file: file.write(gzip.compress(safetensors.numpy.save(WEIGHTS), mtime=0)), "compressed"),
        (lambda file: file.write(b"version https://git-lfs.github.com/spec/v1\n"), "git lfs pull"),
        (lambda file: file.write(b"\n<!DOCTYPE html>"), "web page"),
        (lambda file: file.write(b"\x08\x08\x12\x07pytorch"), "not a safetensors file.*save_model"),
        (lambda file: file.write(safetensors.numpy.save(WEIGHTS)[:20]), "truncated"),
    ],
)
def test_other_format_is_named(tmp_path, write_content, message):
    with open(tmp_path / "model", "wb") as file:
        write_content(file)
    with pytest.raises(SwarmLedgerError, match=message):
        ModelFile(tmp_path / "model")


def test_header_length_that_equals_a_signature_is_accepted(tmp_path):
    header = json.dumps({"a": {"dtype": "U8", "shape": [1], "data_offsets": [0, 1]}}).encode().ljust(0x0280)
    (tmp_path / "model").write_bytes(len(header).to_bytes(8, "little") + header + b"\1")
    assert ModelFile(tmp_path / "model").layout.data_size == 1


@pytest.mark.parametrize("is_sharded", [False, True])
def test_hidden_files_and_directories_are_ignored(tmp_path, is_sharded):
    if is_sharded:
        write_shards(tmp_path)
    else:
        safetensors.numpy.save_file(WEIGHTS, tmp_path / "model.safetensors")
    for path in list(tmp_path.iterdir()):
        path.with_name(f"._{path.name}").write_bytes(b"\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X        \xb0")
        path.with_name(f".#{path.name}").symlink_to("editor-lock")
    (tmp_path / "backup.safetensors").mkdir()
    check_complete_checkpoint(tmp_path)
    assert ModelFile(tmp_path).compute_digest().model_hash == hashlib.sha256(safetensors.numpy.save(WEIGHTS)).digest()
    with pytest.raises(SwarmLedgerError, match="AppleDouble"):
        ModelFile(min(tmp_path.glob("._*.safetensors")))
