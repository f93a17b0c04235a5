import pytest

from swarmledger.transport.native_connection import find_fallback_reason
from tests.transport.endpoints import Listener


@pytest.fixture(params=["native", "python"])
def listener(request, monkeypatch):
    if request.param == "python":
        monkeypatch.setattr("swarmledger.transport.tls.find_fallback_reason", lambda: "the test selects the fallback")
    elif reason := find_fallback_reason():
        pytest.skip(reason)
    with Listener() as listener:
        yield listener
