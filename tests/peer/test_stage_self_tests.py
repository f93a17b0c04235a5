"""A kernel that is wrong in every call for some time changes no stored result, whenever the fault begins and ends."""

import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

import pytest

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.round.checks import self_test
from swarmledger.round.checks.health import KernelHealth, MismatchError
from swarmledger.round.checks.stage import ComputedChunk, StageCheck
from swarmledger.transfer.chunks import EncodedChunk

BATCH_ORDERS = {
    "ascending": [0, 1, 2, -1],
    "reordered_tensors": [-1, 0, 1, 2],
    "inherited_chunks": [2, -1, 0, 1],
    "crash_before_last_chunk": [0, 1, 2],
}


def run_stage(monkeypatch, layout, is_merge, indices, wrong_calls):
    """Return the stored digests and the number of kernel calls. A fault affects the NumPy kernels too."""
    call_numbers, digests = itertools.count(), []

    def compute_results(bases):
        digest = b"wrong" if next(call_numbers) in wrong_calls else b"right"
        return {index: ComputedChunk(EncodedChunk(b"", digest), 0) for index in bases}

    def store_results(results):
        digests.extend(result.chunk.digest for result in results.values())

    monkeypatch.setattr(self_test, "run_self_test", lambda *_, **__: ["int8"] * (next(call_numbers) in wrong_calls))
    check = StageCheck(KernelHealth(b"key", lambda: None, mock.Mock()), is_merge=is_merge)
    base = SimpleNamespace(
        model_hash=b"\7" * 32,
        content=SimpleNamespace(layout=layout),
        read_unverified_chunks=lambda indices: [b""] * len(indices),
        has_chunks=lambda chunks, checksums: True,
    )
    with contextlib.suppress(MismatchError):
        for index in indices:
            batch = [index % layout.chunk_count]
            check.compute_and_store(base, batch, compute_results, layout.chunk_count - 1, store_results)
    return digests, next(call_numbers)


@pytest.mark.parametrize("order_name", BATCH_ORDERS)
@pytest.mark.parametrize("is_merge", [False, True], ids=["encoding", "merge"])
@pytest.mark.parametrize("row_count", [1, 2**14], ids=["small_model", "deferred_samples"])
def test_fault_in_any_interval_changes_no_stored_result(monkeypatch, row_count, is_merge, order_name):
    layout, indices = ModelLayout([TensorSpec("weight", "F32", (row_count, 2**14))]), BATCH_ORDERS[order_name]
    digests, call_count = run_stage(monkeypatch, layout, is_merge, indices, range(0))
    assert digests == [b"right"] * len(indices)
    for start, stop in itertools.combinations([*range(call_count + 1), 1000], 2):
        digests, _ = run_stage(monkeypatch, layout, is_merge, indices, range(start, stop))
        assert b"wrong" not in digests, (start, stop)
