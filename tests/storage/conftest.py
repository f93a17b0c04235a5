import pytest

from swarmledger.storage import marker


@pytest.fixture(autouse=True)
def marker_directory(tmp_path_factory, monkeypatch):
    """The tests share keys and studies, so each needs its own site markers."""
    monkeypatch.setattr(marker, "MARKER_DIRECTORY", tmp_path_factory.mktemp("shm"))
    return marker.MARKER_DIRECTORY
