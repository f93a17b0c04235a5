"""Applies the consortium's rules for a new study to the successor that `audit --without` prescribes."""

from pathlib import Path
from typing import Any

from msgspec.structs import replace

from swarmledger.consortium.first_sums import find_first_sum_keys, list_related_paths, read_first_sum
from swarmledger.errors import RequestError
from swarmledger.ledger.members import MemberSet
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader


def apply_consortium_rules(site: Site, result: dict[str, Any]) -> dict[str, Any]:
    """Return `result` of `find_model_without` for `site`, with a next step that `study create` accepts."""
    if result["next_step"] != "successor" or not site.config.is_consortium_study:
        return result
    root = Site(site.root_path)
    with SiteReader(root) as root_reader, SiteReader(site) as reader:
        members = root_reader.history.state.members
        settings = reader.history.state.settings
    names = _select_first_sum_members(root, members, settings.secure_aggregation, result)
    return result | ({"next_step": "new_model"} if names is None else {"successor_members": names})


def _select_first_sum_members(
    root: Site, members: MemberSet, is_secure: bool, result: dict[str, Any]
) -> list[str] | None:
    """Return the remaining sites that may take a first sum from the model, or None if no selection may."""
    names: list[str] = result["successor_members"]
    genesis = Site(Path(result["directory"])).read_genesis()
    settings = replace(genesis.settings, name="", secure_aggregation=is_secure)
    templates = [replace(genesis, model_hash=bytes.fromhex(result["model_hash"]), settings=settings)]
    try:
        keys = find_first_sum_keys(list(map(read_first_sum, list_related_paths(root, templates))), templates)
    except RequestError:
        return None
    if keys is None:
        return names
    required_names = sorted(member.name for member in members if member.key in keys and member.name in names)
    return required_names if len(required_names) == len(keys) else None
