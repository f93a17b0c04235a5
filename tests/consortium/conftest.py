import pytest

from tests.support.consortium import Consortium


@pytest.fixture
def create_consortium(tmp_path):
    """Return `create(peer_count, start=True)`. A failed test shows the peers' logs, and no log may have a traceback."""
    consortia = []

    def create(peer_count, start=True, **options):
        consortia.append(Consortium(tmp_path / f"consortium-{len(consortia)}", peer_count, **options))
        if start:
            consortia[-1].start()
        return consortia[-1]

    yield create
    for consortium in consortia:
        consortium.close()
        print(consortium.format_logs())
        assert "Traceback" not in consortium.format_logs(100_000)
