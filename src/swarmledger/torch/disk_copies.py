"""Copies of large tensors in files without a name, which the kernel removes once they are unused."""

import logging
import mmap
import shutil
import tempfile
from pathlib import Path

import torch

from swarmledger.client.threads import count_usable_cores
from swarmledger.torch.host_buffers import iterate_bytes
from swarmledger.torch.state import Tensors, copy_to_cpu, group_aliases, run_on_current_streams
from swarmledger.torch.termination import defer_signals

logger = logging.getLogger("swarmledger.torch")

# The peer's data may be on the same disk, so this many bytes, and this multiple of the copies' size, stay free.
_RESERVED_BYTES = 1024**3
_RESERVED_COPY_COUNT = 3
_ALIGNMENT_BYTES = 64
_MAX_MEMORY_COPY_BYTES = 256 * 1024**2


def copy_temporarily(tensors: Tensors) -> Tensors:
    """Return CPU copies. Large ones are in the page cache if possible, which the kernel can free for other uses."""
    is_large = sum(value.nbytes for value in tensors.values()) > _MAX_MEMORY_COPY_BYTES
    copies = copy_to_disk(tensors, Path(tempfile.gettempdir())) if is_large else {}
    return copies | copy_to_cpu({name: tensors[name] for name in tensors.keys() - copies.keys()})


def copy_to_disk(tensors: Tensors, directory: Path | None) -> Tensors:
    """Return memory-mapped copies of the plain ones of `tensors`, or none if `directory` has no room for them."""
    plain_tensors = {
        name: value for name, value in tensors.items() if type(value) is torch.Tensor and not value.is_quantized
    }
    groups = [names for names in group_aliases(plain_tensors) if tensors[names[0]].numel()]
    if not groups or directory is None:
        return {}
    groups.sort(key=lambda names: tensors[names[0]].nbytes)
    total_bytes, copies = sum(tensors[names[0]].nbytes for names in groups), Tensors()
    # The kernel lets one thread at a time write to a file.
    file_count = min(count_usable_cores(), len(groups))

    def write_file(index: int) -> None:
        file_groups = groups[index::file_count]
        values = _write_values([tensors[names[0]] for names in file_groups], directory, total_bytes)
        copies.update({name: value for names, value in zip(file_groups, values, strict=True) for name in names})

    try:
        with defer_signals():
            run_on_current_streams(write_file, range(file_count), file_count)
    except OSError as error:
        logger.info("%d large tensors get no copy on the disk: %s", len(groups), error)
        return {}
    return copies


def _write_values(values: list[torch.Tensor], directory: Path, total_bytes: int) -> list[torch.Tensor]:
    offsets = []
    with tempfile.TemporaryFile(dir=directory) as file:
        for value in values:
            # Other threads and ranks write their copies at the same time.
            required_bytes = _RESERVED_BYTES + _RESERVED_COPY_COUNT * total_bytes + value.nbytes
            if shutil.disk_usage(directory).free < required_bytes:
                raise OSError(f"{directory} has less than {required_bytes} free bytes")
            file.write(bytes(-file.tell() % _ALIGNMENT_BYTES))
            offsets.append(file.tell())
            file.writelines(iterate_bytes(value))
        file.flush()
        buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    return [
        torch.frombuffer(buffer, dtype=value.dtype, count=value.numel(), offset=offset).view(value.shape)
        for value, offset in zip(values, offsets, strict=True)
    ]
