"""What the callback tells its peer about the end of training."""

import pytest

torch = pytest.importorskip("torch")

from swarmledger.torch import SwarmCallback, save_model  # noqa: E402


@pytest.mark.parametrize(
    ("hook_name", "dry_run", "expected_count"),
    [("on_train_end", False, 1), ("close", False, 0), ("on_train_end", True, 0)],
)
def test_only_a_regular_end_of_training_is_declared(start_fake_peer, tmp_path, hook_name, dry_run, expected_count):
    model = torch.nn.Linear(4, 2)
    save_model(model, tmp_path / "initial.safetensors")
    peer = start_fake_peer((tmp_path / "initial.safetensors").read_bytes(), auto_commit=True)
    callback = SwarmCallback(model, peer.site_directory, sample_count=100, dry_run=dry_run)
    callback.on_train_begin()
    assert ("lease" in peer.trainer_requests) != dry_run
    getattr(callback, hook_name)()
    callback.on_train_end()
    assert peer.trainer_requests.count("end") == expected_count
