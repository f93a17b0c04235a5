import gc

import pytest

pytest.importorskip("torch")

from swarmledger.torch.garbage_collection import defer_collections


@pytest.fixture(autouse=True)
def restore_thresholds():
    thresholds = gc.get_threshold()
    yield
    gc.set_threshold(*thresholds)


def test_temporary_objects_cause_no_collection_and_an_error_restores_the_thresholds():
    gc.set_threshold(700, 11, 12)
    with pytest.raises(KeyError), defer_collections():
        statistics = gc.get_stats()
        assert len([[] for _ in range(100_000)]) and gc.get_stats() == statistics
        raise KeyError
    assert gc.get_threshold() == (700, 11, 12)


def test_thresholds_of_the_script_are_kept():
    with defer_collections():
        gc.set_threshold(0)
    with defer_collections():
        assert gc.get_threshold()[0] == 0
    assert gc.get_threshold()[0] == 0
