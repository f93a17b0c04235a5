"""Compares a successor's study.toml with the settings that the members of its predecessor last agreed on."""

import itertools
import json
import shlex
from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.code import remove_signature
from swarmledger.ledger.commands.privacy import open_accounts
from swarmledger.ledger.commands.privacy_records import PrivacyAccounts
from swarmledger.ledger.commands.studies import iterate_studies
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.formats.format_4_consent import UnmaskingConsent
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.history import History
from swarmledger.ledger.members import Member
from swarmledger.ledger.settings import StudySettings, flatten_table
from swarmledger.ledger.signing import Key
from swarmledger.ledger.site_keys import find_site_keys
from swarmledger.ledger.state import StudyState
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from swarmledger.site.studies import has_genesis
from swarmledger.text import format_list


class SettingChange(NamedTuple):
    """None stands for a key that is not set."""

    key: str
    predecessor_value: Any
    value: Any

    def format_change(self) -> str:
        old_text, new_text = (
            "unset" if value is None else json.dumps(value, ensure_ascii=False)
            for value in (self.predecessor_value, self.value)
        )
        return f"{self.key} from {old_text} to {new_text}"


def _flatten_settings(settings: StudySettings) -> dict[str, Any]:
    return dict(flatten_table(msgspec.to_builtins(remove_signature(settings))))


def list_setting_changes(old: StudySettings, new: StudySettings) -> list[SettingChange]:
    old_values, new_values = map(_flatten_settings, (old, new))
    changes = (SettingChange(key, old_values.get(key), new_values.get(key)) for key in old_values | new_values)
    # Python treats 1, 1.0 and True as equal, but their encodings differ.
    encode = msgspec.json.Encoder(order="sorted").encode
    return [change for change in changes if encode(change.predecessor_value) != encode(change.value)]


def describe_missing_consent(history: History, successor: StudyState) -> str | None:
    """Name the founders of a plain successor that did not approve turning secure aggregation off in `history`.

    The founders have new keys, so they are matched by name. The empty key stands for one that is no member.
    """
    consent, keys = UnmaskingConsent(history), {member.name: member.key for member in history.state.members}
    names = [founder.name for founder in successor.members if consent.is_missing(keys.get(founder.name, b""))]
    if successor.settings.secure_aggregation:
        return None
    has_secure_round = any(history.get_settings(number).secure_aggregation for number in history.settings_rounds)
    if consent.needs_history and not has_secure_round:
        return f"unmasked updates with unknown consent, without the entries before round {history.first_round}"
    if not names:
        return None
    return f"unmasked updates of {format_list(names)}, who did not approve turning secure_aggregation off"


def inherit_spending(latest: StudyState, successor: Genesis, consortium: History | None = None) -> Genesis:
    """Return `successor` with the privacy accounts of `latest`. No option overrides these refusals.

    The complete ledger of their `consortium` links a founder with a new key and name to its account.
    """
    if (budget := latest.settings.privacy) != successor.settings.privacy:
        expected = "no [privacy]" if budget is None else f"[privacy] with {msgspec.json.encode(budget).decode()}"
        raise SwarmLedgerError(f"a successor has its predecessor's privacy budget, so study.toml needs {expected}")
    if budget is None:
        return successor
    if not latest.is_finished:
        raise SwarmLedgerError(
            f"the study {latest.settings.name!r} can still spend its privacy budget, because this site has not seen it "
            "finish; run `swarmledger study finish` first"
        )
    inherited = tuple(
        msgspec.structs.replace(account, runs=(), changed_round=0) for account in latest.command_state.privacy_accounts
    )
    if consortium is not None:
        for founder in successor.founders:
            inherited = _link_account(inherited, founder, find_site_keys(consortium, founder.key))
    accounts, keys = open_accounts(inherited, successor.founders), {founder.key for founder in successor.founders}
    absent_names = [account.member_name for account in accounts if account.totals and keys.isdisjoint(account.keys)]
    if absent_names and (new_names := [account.member_name for account in accounts[len(inherited) :]]):
        raise SwarmLedgerError(
            f"the founders {format_list(new_names)} would get a new privacy budget, and may be the absent sites "
            f"{format_list(absent_names)}; a site keeps its name in a successor, and a new site can join it later"
        )
    return msgspec.structs.replace(successor, privacy_accounts=inherited)


def _link_account(accounts: PrivacyAccounts, founder: Member, site_keys: set[Key]) -> PrivacyAccounts:
    """An account's last key is that of its `member_name`, so the founder's key becomes the first."""
    if len(open_accounts(accounts, [founder])) == len(accounts):
        return accounts
    linked = next((account for account in accounts if not site_keys.isdisjoint(account.keys)), None)
    return tuple(
        msgspec.structs.replace(account, keys=(founder.key, *account.keys)) if account is linked else account
        for account in accounts
    )


def inherit_data_set_spending(
    site: Site, genesis: Genesis, predecessor: StudyState | None
) -> tuple[Genesis, StudyState | None]:
    """Return `genesis` with the accounts of its data set's last study in the consortium of `site`, and that study.

    Its model may be a new one, or that of an earlier study of the data set, whose spending the last one includes.
    """
    budget, source = genesis.settings.privacy, predecessor
    with SiteReader(site) as reader:
        consortium = reader.history if reader.history.is_complete else None
        # The request may repeat that of a study which is proposed already.
        records = (study for _, _, study in iterate_studies(reader.studies))
        earlier = itertools.takewhile(lambda study: study.name != genesis.settings.name, records)
        chain = [study for study in earlier if budget and study.data_set_hash == hash_value(budget.data_set)]
    if chain and (predecessor is None or any(study.study_id == predecessor.study_id for study in chain[:-1])):
        if has_genesis(path := site.studies_path / chain[-1].name):
            with SiteReader(Site(path)) as reader:
                if (state := reader.history.state).is_finished and state.study_id == chain[-1].study_id:
                    source = state
    if source is None:
        return genesis, None
    try:
        return inherit_spending(source, genesis, consortium), source
    except SwarmLedgerError as error:
        if source is predecessor:
            raise
        message = f"the study {source.settings.name!r} holds the budget of this privacy.data_set, and {error}"
        raise SwarmLedgerError(message) from None


def check_default_invitation(site: Site, predecessor: History) -> None:
    """Refuse a successor of all sites of the consortium of `site` if `predecessor` has excluded some."""
    with SiteReader(site) as reader:
        history = reader.history
        restricted_ids = {study.study_id for item in reader.studies if item.invited_keys for study in item.studies}
        site_keys = {
            member.name: find_site_keys(history, member.key) if history.is_complete else {member.key}
            for member in history.state.members
        }
    names = [name for name, keys in site_keys.items() if not keys.isdisjoint(predecessor.state.members.keys)]
    removed_names = [
        name for name in site_keys if name not in names and site_keys[name] & predecessor.departures.keys()
    ]
    if removed_names or predecessor.state.study_id in restricted_ids:
        reason = f"has removed {format_list(removed_names)}" if removed_names else "invited only some sites"
        raise SwarmLedgerError(
            f"the predecessor {reason}, and every member of a successor gets its model; pass "
            f"--members {shlex.quote(','.join(names))}, or name further sites there"
        )


def check_successor_settings(
    earlier: Iterable[StudySettings], latest: StudyState, successor: StudyState, swept_keys: Iterable[str] = ()
) -> None:
    """Refuse to undo a `study set` with an `earlier` or default value, and to protect the sites' updates less.

    `study.toml` also lacks the values of `swept_keys`, in which the predecessor differs from the rest of its sweep.
    The counts in effect also depend on the members, of which a successor usually has fewer.
    """
    values, defaults = map(_flatten_settings, (successor.settings, StudySettings(latest.settings.name)))
    refused_keys = {
        change.key
        for settings in earlier
        for change in list_setting_changes(settings, latest.settings)
        # A key that study.toml omits has this release's default, which may differ from the predecessor's.
        if values.get(change.key) in (change.predecessor_value, defaults.get(change.key))
    }
    refused_keys.update(swept_keys)
    if latest.settings.secure_aggregation:
        refused_keys.add("secure_aggregation")
    changes = {change.key: change for change in list_setting_changes(latest.settings, successor.settings)}
    refused = {key: change for key, change in changes.items() if key in refused_keys}
    is_grouped = successor.members.group_count > 1
    if successor.min_updates < latest.min_updates:
        refused["min_updates"] = SettingChange("min_updates", latest.min_updates, successor.min_updates)
    elif latest.settings.secure_aggregation and successor.settings.secure_aggregation and is_grouped:
        old_count, new_count = (state.contribution_rule.min_group_updates for state in (latest, successor))
        if new_count < old_count:
            refused["min_updates"] = SettingChange("the fewest updates in a group's sum", old_count, new_count)
    if refused:
        change_list = "; ".join(change.format_change() for change in refused.values())
        raise SwarmLedgerError(
            f"the successor would change what the members agreed on: {change_list}. "
            "Write the former values into study.toml, or pass --allow-setting-changes"
        )
