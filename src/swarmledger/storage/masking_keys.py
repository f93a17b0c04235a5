"""The file with a site's two newest private masking keys (`ledger/masking_keys.py`).

A new key overwrites the older one in place. That erases it, and needs no free space. The file has no checksum: a
damaged key differs from the recorded one, so it counts as lost.
"""

import contextlib
import struct

from swarmledger.ledger.masking_keys import MASKING_KEY_SIZE
from swarmledger.storage.disk import Disk

MASKING_KEYS_NAME = "masking-keys"
_SLOT = struct.Struct(f"B{MASKING_KEY_SIZE}s")
_SEQUENCE_MODULUS = 256


class MaskingKeyFile:
    """Each of its two slots has a wrapping sequence number and a key. Every method blocks."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        content = b""
        with contextlib.suppress(OSError):
            content = disk.open_file(MASKING_KEYS_NAME).read(0, 2 * _SLOT.size)
        slots: list[tuple[int, int, bytes]] = []
        for index in range(len(content) // _SLOT.size):
            sequence, private_key = _SLOT.unpack_from(content, index * _SLOT.size)
            # An erasure or a crash leaves slots of zeros.
            if any(private_key):
                slots.append((index, sequence, private_key))
        if len(slots) == 2 and (slots[0][1] + 1) % _SEQUENCE_MODULUS != slots[1][1]:
            slots.reverse()
        self._next_index: int = 1 - slots[-1][0] if slots else 0
        self._sequence: int = slots[-1][1] if slots else 0
        self.private_keys: tuple[bytes, ...] = tuple(key for _, _, key in slots)
        """The older key comes first."""

    def add_key(self, private_key: bytes) -> None:
        sequence = (self._sequence + 1) % _SEQUENCE_MODULUS
        file = self._disk.open_file(MASKING_KEYS_NAME, create=True)
        file.write(self._next_index * _SLOT.size, _SLOT.pack(sequence, private_key))
        file.sync()
        if not self.private_keys:
            self._disk.sync_directory(".")
        self._sequence, self._next_index = sequence, 1 - self._next_index
        self.private_keys = (*self.private_keys[-1:], private_key)

    def erase_keys(self) -> None:
        file = self._disk.open_file(MASKING_KEYS_NAME, create=True)
        file.write(0, bytes(file.get_size()))
        file.sync()
        self.private_keys = ()
