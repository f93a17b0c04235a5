"""A module's memory, which may be a GPU's, is freed when the script drops it, without a garbage collection."""

import gc
import weakref

import pytest

torch = pytest.importorskip("torch")

from swarmledger.torch import load_model, save_model  # noqa: E402


@pytest.mark.parametrize("use_file", [save_model, load_model])
def test_file_functions_keep_no_reference_to_the_module(tmp_path, request, use_file):
    path, module = tmp_path / "model.safetensors", torch.nn.Linear(4, 4)
    save_model(torch.nn.Linear(4, 4), path)
    references = weakref.ref(module), weakref.ref(module.weight.untyped_storage())
    gc.disable()
    request.addfinalizer(gc.enable)
    use_file(module, path)
    del module
    assert [reference() for reference in references] == [None, None]
