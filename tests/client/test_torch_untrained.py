"""The callbacks declare the parameters whose gradient was zero for a whole secure round."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.peer.test_contributions import SETTINGS

torch = pytest.importorskip("torch")

from swarmledger.torch import SwarmCallback  # noqa: E402


def create_model():
    return torch.nn.ModuleDict({name: torch.nn.Linear(16, 16) for name in ("body", "head")})


@pytest.mark.parametrize("has_closure", [False, True])
def test_head_that_one_site_trains_is_withheld_although_adam_decays_it_at_the_others(create_cluster, has_closure):
    weights = {name: tensor.numpy() for name, tensor in create_model().state_dict().items()}
    cluster = create_cluster(3, weights=weights, secure_aggregation=True, max_rounds=1, **SETTINGS)

    def train_site(index):
        model = create_model()
        optimizer = torch.optim.Adam(model.parameters(), weight_decay=1e-4)
        callback = SwarmCallback(model, cluster[index].path, sample_count=100, sync_frequency=2)

        def compute_gradients():
            optimizer.zero_grad()
            features = model["body"](torch.randn(8, 16))
            (features.square().mean() + (index == 0) * model["head"](features).square().mean()).backward()

        callback.on_train_begin()
        while not callback.should_stop:
            optimizer.step(compute_gradients if has_closure else compute_gradients())
            callback.on_batch_end()
        callback.on_train_end()

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(train_site, range(3)))
    withheld = cluster[0].get_entry(1)["ring_scale"]["withheld_tensors"]
    assert withheld == dict.fromkeys(["head.weight", "head.bias"], "too_few_sites")
    cluster[0].wait_for_state("finished")
    assert any("round 1 did not merge the tensors" in warning for warning in cluster[0].get_status()["warnings"])
