"""Copies of large tensors in a file without a name, which the kernel removes when the process ends."""

import logging
import mmap
import shutil
import tempfile
from pathlib import Path

import torch

from swarmledger.torch.host_buffers import iterate_bytes
from swarmledger.torch.state import Tensors, copy_to_cpu, group_aliases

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
    if not groups:
        return {}
    try:
        if directory is None:
            raise OSError("the trainer has no state directory")
        values = _write_values([tensors[names[0]] for names in groups], directory)
    except OSError as error:
        logger.info("%d large tensors get no copy on the disk: %s", len(groups), error)
        return {}
    return {name: value for names, value in zip(groups, values, strict=True) for name in names}


def _write_values(values: list[torch.Tensor], directory: Path) -> list[torch.Tensor]:
    total_bytes, offsets = sum(value.nbytes for value in values), []
    with tempfile.TemporaryFile(dir=directory) as file:
        for value in values:
            # Other ranks write their copies at the same time.
            required_bytes = _RESERVED_BYTES + (_RESERVED_COPY_COUNT + 1) * total_bytes - file.tell()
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
