"""A site scores the published model itself, or gets an error."""

import pytest

torch = pytest.importorskip("torch")

from swarmledger import Client  # noqa: E402
from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import load_published_model, save_model  # noqa: E402
from tests.support.cluster import run_json_command  # noqa: E402

pytestmark = pytest.mark.slow


def create_model(seed, is_head_frozen):
    """It has tied bfloat16 weights, and the same head for every seed."""
    torch.manual_seed(0)
    head = torch.nn.Linear(4, 2).requires_grad_(not is_head_frozen)
    torch.manual_seed(seed)
    first, second = torch.nn.Linear(4, 4, dtype=torch.bfloat16), torch.nn.Linear(4, 4, dtype=torch.bfloat16)
    second.weight = first.weight
    return torch.nn.Sequential(first, second, head)


@pytest.mark.parametrize("is_head_frozen", [True, False])
def test_published_model_is_loaded_whole_or_refused(found_study, tmp_path, is_head_frozen):
    initial, baseline, model = (create_model(seed, is_head_frozen) for seed in (1, 2, 1))
    save_model(initial, tmp_path / "initial", "2.*")
    save_model(baseline, tmp_path / "baseline", "2.*")
    client = Client(site_directory := found_study(tmp_path / "initial")[0].path)
    run_json_command("model", "publish", site_directory, tmp_path / "baseline", "--name", "baseline")
    compiled_model = torch.compile(model, backend="eager")
    if not is_head_frozen:
        with pytest.raises(SwarmLedgerError, match=r"lacks the local tensors .*2\.bias"):
            load_published_model(compiled_model, client, "baseline", "2.*")
        torch.testing.assert_close(model.state_dict(), initial.state_dict(), rtol=0, atol=0)
    load_published_model(compiled_model, client, "baseline", "2.*", keep_local_tensors=not is_head_frozen)
    torch.testing.assert_close(model.state_dict(), baseline.state_dict(), rtol=0, atol=0)
    client.submit_published_evaluation("baseline", {"auc": 0.5}, 100)
    notes = run_json_command("report", site_directory)["notes"]
    assert any("'baseline' lacks the study's local tensors" in note for note in notes) != is_head_frozen
    model[2].bias.data += 1
    with pytest.raises(SwarmLedgerError, match=r"lacks the local tensors .*2\.bias"):
        load_published_model(model, client, "baseline", "2.*")
