"""The settings of a checked study, and the layout of its sites. Every machine of one run has the same settings."""

import tomllib
from dataclasses import dataclass, field
from typing import Any


@dataclass(frozen=True)
class Settings:
    hosts: list[str]
    peer_count: int = 5
    spare_count: int = 0
    seed: int = 1
    parameter_count: int = 50_000
    interval_seconds: float = 1.0
    straggler_fraction: float = 0.1
    bad_submission_fraction: float = 0.3
    base_port: int = 10_000
    uses_proxies: bool = False
    study_lines: list[str] = field(default_factory=list)
    # Every n-th site has no open port; 0 means none.
    outbound_only_period: int = 0
    # The member count to which a study with `--lifecycle` grows; 0 means that it does not.
    final_peer_count: int = 0
    scores_every_model: bool = False
    # The most studies that a consortium runs at once; 0 means a standalone study.
    max_study_count: int = 0
    # The founders of a consortium's study. Any other ledger has the first `peer_count` sites.
    founder_ids: list[str] = field(default_factory=list)

    @property
    def full_peer_count(self) -> int:
        return self.final_peer_count or self.peer_count

    def format_study(self) -> str:
        return "\n".join(['name = "checked"', f"round_interval_seconds = {self.interval_seconds}", *self.study_lines])

    def parse_study(self) -> dict[str, Any]:
        return parse_settings(self.format_study())

    @property
    def stall_limit_seconds(self) -> float:
        """The longest time without a commit while a majority is undisturbed."""
        return 20 + 5 * self.interval_seconds

    @property
    def refusal_limit_seconds(self) -> float:
        """The time in which a peer must notice that it has no majority."""
        return 10 + 2 * self.interval_seconds

    def get_local_indices(self, host_index: int) -> range:
        return range(host_index, self.peer_count + self.spare_count, len(self.hosts))

    def is_outbound_only(self, site_index: int) -> bool:
        return self.outbound_only_period > 0 and (site_index + 1) % self.outbound_only_period == 0

    def get_host(self, site_index: int) -> str:
        return self.hosts[site_index % len(self.hosts)]

    def get_advertised_port(self, site_index: int) -> int:
        """`base_port` itself is the rendezvous port."""
        return self.base_port + 1 + 3 * site_index

    def get_listen_port(self, site_index: int) -> int:
        return self.get_advertised_port(site_index) + (1 if self.uses_proxies else 0)

    def get_api_address(self, site_index: int) -> str:
        host = self.get_host(site_index)
        return f"{host if host.startswith('127.') else '127.0.0.1'}:{self.get_advertised_port(site_index) + 2}"


def parse_settings(text: str) -> dict[str, Any]:
    """Return the TOML settings with dotted keys, as a proposal has them."""
    settings: dict[str, Any] = {}
    for key, value in tomllib.loads(text).items():
        settings |= {f"{key}.{name}": item for name, item in value.items()} if isinstance(value, dict) else {key: value}
    return settings


def compute_majority(member_count: int) -> int:
    return member_count // 2 + 1
