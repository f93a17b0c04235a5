import importlib.util
import os
import platform
import shutil
import ssl
import subprocess
import sys
import sysconfig
from pathlib import Path

import psutil
import pytest

from harness.polling import wait_until
from swarmledger.transport.native_connection import NativeConnection, create_stream, find_fallback_reason
from tests.transport.endpoints import CLOSED, Listener

ROOT = Path(__file__).parents[2]
RUN_TESTS = """
import importlib.util, sys, pytest
spec = importlib.util.spec_from_file_location("swarmledger.transport._streams", sys.argv[1])
sys.modules[spec.name] = importlib.util.module_from_spec(spec)
from swarmledger.transport import native_connection
assert native_connection._streams.__file__ == sys.argv[1] and not native_connection.find_fallback_reason()
paths = [f"tests/transport/test_{name}.py" for name in ("framing", "tls", "replacement")]
sys.exit(pytest.main(["-x", "-q", "-s", "-k", "not python", *paths]))
"""

pytestmark = pytest.mark.skipif(
    not importlib.util.find_spec("swarmledger.transport._streams")
    or not any("libssl" in region.path for region in psutil.Process().memory_maps()),
    reason="needs the native module, and a Python with a shared OpenSSL",
)


def test_connections_are_native_and_leave_no_thread_or_descriptor():
    assert find_fallback_reason() is None
    with Listener() as listener:
        process = psutil.Process()
        counts = []
        for _ in range(3):
            with listener.connect_client():
                assert isinstance(listener.get_connection(), NativeConnection)
                thread_count = process.num_threads()
            assert listener.get_event() == CLOSED
            wait_until(lambda count=thread_count: process.num_threads() < count, "the thread to end")
            counts.append(process.num_fds())
        assert counts[-1] <= counts[0]


@pytest.mark.parametrize("object_count", [0, 2])
def test_stream_refuses_an_ambiguous_tls_object(object_count):
    assert find_fallback_reason() is None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with pytest.raises(RuntimeError, match="did not create one SSL"):
        create_stream(lambda: [context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), True) for _ in range(object_count)])


def test_python_that_hides_its_openssl_uses_the_fallback():
    # Like a statically linked `_ssl`, NumPy's module leads to no function of OpenSSL.
    script = """
import _ssl, numpy._core._multiarray_umath as other_module
_ssl.__file__ = other_module.__file__
from swarmledger.transport.native_connection import find_fallback_reason
from tests.transport.endpoints import Listener
with Listener() as listener:
    print(type(listener.dial_address(listener.address)).__name__, find_fallback_reason())
"""
    output = subprocess.check_output([sys.executable, "-c", script], cwd=ROOT, text=True)
    assert output.startswith("FramedConnection this Python does not load OpenSSL")


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("gcc") or platform.system() != "Linux", reason="needs GCC on Linux")
def test_streams_pass_under_sanitizers(tmp_path):
    module_path = tmp_path / "_streams.so"
    flags = ["-shared", "-fPIC", "-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    sources = (ROOT / "src/swarmledger/transport/csrc").glob("*.c")
    subprocess.run(["gcc", *flags, f"-I{sysconfig.get_path('include')}", *sources, "-o", module_path], check=True)
    runtime_path = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    environment = os.environ | {"LD_PRELOAD": runtime_path, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    subprocess.run([sys.executable, "-c", RUN_TESTS, str(module_path)], cwd=ROOT, env=environment, check=True)
