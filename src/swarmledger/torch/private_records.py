"""Finds a record that a data set lists twice, as for oversampling. It would enter each step with twice the bound."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from torch.utils.data import ConcatDataset, Subset


def find_repeated_record(dataset: Any) -> tuple[int, int] | None:
    """Return two indices of one record. Copies of a record and a custom class's own indices are not recognized."""
    if not (isinstance(dataset, Subset | ConcatDataset) or _get_record_list(dataset)):
        return None
    record_ids = _identify_records(dataset, {})
    order = record_ids.argsort(kind="stable")
    positions = np.flatnonzero(np.diff(record_ids[order]) == 0)
    return (int(order[positions[0]]), int(order[positions[0] + 1])) if len(positions) else None


def _identify_records(dataset: Any, ids_by_source: dict[int, NDArray[np.int64]]) -> NDArray[np.int64]:
    """A record is an object's address, or a negative number for an index of any other data set."""
    if isinstance(dataset, Subset):
        return _identify_records(dataset.dataset, ids_by_source)[np.asarray(dataset.indices, np.int64)]
    if isinstance(dataset, ConcatDataset):
        return np.concatenate([_identify_records(item, ids_by_source) for item in dataset.datasets])
    if records := _get_record_list(dataset):
        return np.fromiter(map(id, records), np.int64)
    if id(dataset) not in ids_by_source:
        ids_by_source[id(dataset)] = -1 - sum(map(len, ids_by_source.values())) - np.arange(len(dataset))
    return ids_by_source[id(dataset)]


def _get_record_list(dataset: Any) -> Sequence[Any]:
    """MONAI's data sets keep their records in `data`. Equal numbers or strings of two records may be one object."""
    records = getattr(dataset, "data", None) if "monai.data.dataset" in _list_class_modules(dataset) else dataset
    return records if isinstance(records, list) and all(isinstance(item, dict | tuple) for item in records) else ()


def _list_class_modules(value: object) -> list[str]:
    return [item.__module__ for item in type(value).__mro__]
