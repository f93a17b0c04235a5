"""Cuts off the only peer of a machine from the peers on other machines. Requires root and nftables."""

import os
from collections.abc import Iterable

from harness.processes import run_command


class PortFilter:
    """Drops the packets of TCP connections with one of `ports` at either end. Loopback and other traffic pass."""

    def __init__(self, ports: Iterable[int]) -> None:
        self._ports = ", ".join(map(str, ports))
        self._table = f"inet swarmledger-{os.getpid()}"
        self._is_connected = True

    def set_connected(self, is_connected: bool) -> None:
        if is_connected == self._is_connected:
            return
        lines = [f"delete table {self._table}"] if is_connected else self._list_commands()
        run_command("-f", "-", command=("nft",), input="\n".join([*lines, ""]))
        self._is_connected = is_connected

    def _list_commands(self) -> list[str]:
        lines = [f"add table {self._table}"]
        for hook, interface in (("input", "iif"), ("output", "oif")):
            lines.append(f"add chain {self._table} {hook} {{ type filter hook {hook} priority 0; }}")
            for field in ("sport", "dport"):
                lines.append(f"add rule {self._table} {hook} {interface} != lo tcp {field} {{ {self._ports} }} drop")
        return lines
