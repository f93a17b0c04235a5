"""A large model's NumPy sample follows the storing of its chunks, and still precedes the end of the stage."""

from types import SimpleNamespace
from unittest import mock

import pytest

from swarmledger.merge import native
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.round.checks.health import MismatchError
from swarmledger.round.checks.stage import ComputedChunk, StageCheck
from swarmledger.transfer.chunks import EncodedChunk

pytestmark = pytest.mark.skipif(not native.IS_AVAILABLE, reason="installed without a C compiler")

LAYOUT = ModelLayout([TensorSpec("weight", "F32", (2**14, 2**14))])
LAST_INDEX = LAYOUT.chunk_count - 1
BASE = SimpleNamespace(
    model_hash=b"\7" * 32,
    content=SimpleNamespace(layout=LAYOUT),
    read_unverified_chunks=lambda indices: [b""] * len(indices),
    has_chunks=lambda chunks, checksums: True,
)


class Stage:
    """Its native kernel gives `wrong_run_count` wrong results for chunk 0."""

    def __init__(self, is_merge, wrong_run_count=0):
        self.health = mock.Mock(is_faulty=False, record_fault=mock.Mock(side_effect=MismatchError))
        self.check = StageCheck(self.health, is_merge=is_merge)
        self.events = []
        self.wrong_run_count = wrong_run_count

    def compute_results(self, bases):
        self.events += [] if native.is_enabled() else [("sample", *bases)]
        is_wrong = native.is_enabled() and 0 in bases and self.wrong_run_count > 0
        self.wrong_run_count -= is_wrong
        return {i: ComputedChunk(EncodedChunk(b"", b"wrong" if is_wrong and not i else b"right"), 0) for i in bases}

    def run_batch(self, indices, after_storing=lambda: None):
        def store_results(results):
            self.events.append(("store", *results))
            after_storing()

        self.check.compute_and_store(BASE, indices, self.compute_results, LAST_INDEX, store_results)


def test_encoding_stores_each_batch_before_its_sample():
    stage = Stage(is_merge=False)
    stage.run_batch([0, 1])
    stage.run_batch([LAST_INDEX])
    assert stage.events == [("store", 0, 1), ("sample", 0), ("store", LAST_INDEX), ("sample", LAST_INDEX)]


@pytest.mark.parametrize("is_merge", [False, True])
@pytest.mark.parametrize("wrong_run_count", [2, 100])
def test_stored_result_that_is_wrong_makes_the_peer_faulty_even_if_a_repetition_is_right(is_merge, wrong_run_count):
    with pytest.raises(MismatchError):
        Stage(is_merge, wrong_run_count).run_batch([0, 1])


def test_merge_does_not_store_its_last_chunk_before_an_unfinished_sample_has_passed():
    stage = Stage(is_merge=True, wrong_run_count=100)
    with pytest.raises(MismatchError):
        stage.run_batch([0, 1], after_storing=lambda: stage.run_batch([LAST_INDEX]))
    assert ("store", LAST_INDEX) not in stage.events


def test_batch_after_the_last_chunk_of_a_merge_is_sampled_before_it_is_stored():
    stage = Stage(is_merge=True)
    stage.run_batch([LAST_INDEX])
    stage.run_batch(list(range(LAST_INDEX)))
    assert [event[0] for event in stage.events] == ["sample", "store"] * 2
