"""The checker's client accepts a replaced token only where the docs permit one."""

from unittest import mock

import pytest

from checker.client import SiteClient


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_token_is_reloaded_only_after_a_disk_loss(tmp_path, has_lost_disk):
    (tmp_path / "api.token").write_text("old\n")
    machine = mock.MagicMock(**{"settings.interval_seconds": 1})
    with mock.patch("checker.client.LibraryTrainer"):
        client = SiteClient(machine, mock.Mock(path=tmp_path, has_lost_disk=has_lost_disk), mock.Mock())
    (tmp_path / "api.token").write_text("new\n")
    assert client.reload_token("Bearer old") == has_lost_disk
    assert not client.reload_token(f"Bearer {client.token}")
