"""Builds of the native module that this CPU would not select, under the sanitizers, against the codec tests."""

import fcntl
import os
import platform
import shutil
import subprocess
import sys
import sysconfig
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
RUN_TESTS = """
import importlib.util, sys, pytest
spec = importlib.util.spec_from_file_location("swarmledger.merge._native", sys.argv[1])
sys.modules[spec.name] = importlib.util.module_from_spec(spec)
from swarmledger.merge import native
assert native.kernels.__file__ == sys.argv[1]
class Shard:
    def pytest_collection_modifyitems(self, items):
        items[:] = items[int(sys.argv[3]) :: int(sys.argv[4])]
sys.exit(pytest.main(["-x", "-q", "-s", sys.argv[2]], plugins=[Shard()]))
"""
# Under the sanitizers, a shard takes about a minute.
SHARD_COUNTS = {
    "batch_decoder": 1,
    "batch_merger": 1,
    "batch_encoder": 1,
    "codecs": 3,
    "constraints": 1,
    "delta": 1,
    "int2": 1,
    "ring": 1,
}


def build_sanitized_module(flag, directory):
    """Return the module's path. The workers of a parallel run share `directory`, and only the first one compiles."""
    extensions = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["setuptools"]["ext-modules"]
    (extension,) = (item for item in extensions if item["name"] == "swarmledger.merge._native")
    module_path = directory / f"_native{flag}.so"
    command = ["gcc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", *extension["extra-compile-args"]]
    command += [f"-D{flag}"] if flag else []
    command += ["-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    with module_path.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not module_path.exists():
            subprocess.run([*command, *extension["sources"], "-o", module_path], cwd=ROOT, check=True)
    return module_path


@pytest.mark.slow
@pytest.mark.timeout(1200)
@pytest.mark.skipif(not shutil.which("gcc") or platform.system() != "Linux", reason="needs GCC on Linux")
@pytest.mark.parametrize(
    ("test_name", "flag", "shard_index"),
    [
        (test_name, flag, shard_index)
        for test_name, shard_count in SHARD_COUNTS.items()
        for flag in ["", "NO_DISPATCH", *["NO_AVX512"] * (test_name in ("int2", "ring"))]
        for shard_index in range(shard_count)
    ],
)
@pytest.mark.long_running
def test_kernels_pass_under_sanitizers(test_name, flag, shard_index, tmp_path_factory):
    directory = tmp_path_factory.getbasetemp()
    module_path = build_sanitized_module(flag, directory.parent if "PYTEST_XDIST_WORKER" in os.environ else directory)
    runtime_path = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    environment = os.environ | {"LD_PRELOAD": runtime_path, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    arguments = module_path, f"tests/merge/test_{test_name}.py", str(shard_index), str(SHARD_COUNTS[test_name])
    subprocess.run([sys.executable, "-c", RUN_TESTS, *arguments], cwd=ROOT, env=environment, check=True)


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("gcc") or platform.machine() != "x86_64", reason="needs GCC on x86-64")
def test_digests_pass_without_avx512(tmp_path):
    module_path, sources = tmp_path / "_batch.so", ROOT / "src/swarmledger/merge/csrc"
    command = ["gcc", "-shared", "-fPIC", "-O1", "-DNO_AVX512", f"-I{sysconfig.get_path('include')}"]
    subprocess.run([*command, "batch.c", "digest.c", "keystream.c", "-o", module_path], cwd=sources, check=True)
    script = RUN_TESTS.replace("_native", "_batch").replace("native.kernels", "native.batch")
    arguments = module_path, "tests/merge/test_batch.py", "0", "1"
    subprocess.run([sys.executable, "-c", script, *arguments], cwd=ROOT, check=True)
