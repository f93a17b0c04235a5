"""Builds of the native module that this CPU would not select, under the sanitizers, against the codec tests."""

import itertools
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
sys.exit(pytest.main(["-x", "-q", "-s", sys.argv[2]]))
"""


@pytest.mark.slow
@pytest.mark.timeout(1200)
@pytest.mark.skipif(not shutil.which("gcc") or platform.system() != "Linux", reason="needs GCC on Linux")
@pytest.mark.parametrize(
    ("test_name", "flag"),
    [
        *itertools.product(["codecs", "constraints", "delta", "int2", "ring"], ["", "NO_DISPATCH"]),
        ("int2", "NO_AVX512"),
        ("ring", "NO_AVX512"),
    ],
)
@pytest.mark.long_running
def test_kernels_pass_under_sanitizers(test_name, flag, tmp_path):
    extensions = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["setuptools"]["ext-modules"]
    (extension,) = (item for item in extensions if item["name"] == "swarmledger.merge._native")
    module_path = tmp_path / "_native.so"
    command = [
        "gcc",
        "-shared",
        "-fPIC",
        f"-I{sysconfig.get_path('include')}",
        *extension["extra-compile-args"],
        *([f"-D{flag}"] if flag else []),
    ]
    command += ["-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    subprocess.run([*command, *extension["sources"], "-o", module_path], cwd=ROOT, check=True)
    runtime_path = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    environment = os.environ | {"LD_PRELOAD": runtime_path, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    test_path = f"tests/merge/test_{test_name}.py"
    subprocess.run([sys.executable, "-c", RUN_TESTS, module_path, test_path], cwd=ROOT, env=environment, check=True)


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("gcc") or platform.machine() != "x86_64", reason="needs GCC on x86-64")
def test_digests_pass_without_avx512(tmp_path):
    module_path, sources = tmp_path / "_batch.so", ROOT / "src/swarmledger/merge/csrc"
    command = ["gcc", "-shared", "-fPIC", "-O1", "-DNO_AVX512", f"-I{sysconfig.get_path('include')}"]
    subprocess.run([*command, "batch.c", "digest.c", "keystream.c", "-o", module_path], cwd=sources, check=True)
    script = RUN_TESTS.replace("_native", "_batch").replace("native.kernels", "native.batch")
    subprocess.run([sys.executable, "-c", script, module_path, "tests/merge/test_batch.py"], cwd=ROOT, check=True)
