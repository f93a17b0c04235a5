"""Lists, quantities and changes as text for operators, and the escaping that keeps users' text on one line."""

import itertools
import json
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

_MAX_LISTED_COUNT = 8
_MAX_MESSAGE_LENGTH = 2000
# Control characters, line separators, bidirectional overrides and surrogates.
_UNSAFE_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")


def escape_text(text: str) -> str:
    return _UNSAFE_CHARACTER.sub(lambda match: ascii(match[0])[1:-1], text)


def format_message(text: str) -> str:
    """Return one line of bounded length. Both ends remain: the subject of an error, and its cause."""
    if len(text) > _MAX_MESSAGE_LENGTH:
        text = f"{text[: _MAX_MESSAGE_LENGTH // 2]} [...] {text[-_MAX_MESSAGE_LENGTH // 2 :]}"
    return escape_text(text)


def format_list(values: Sequence[object]) -> str:
    text = ", ".join(map(str, values[:_MAX_LISTED_COUNT])) or "-"
    return f"{text} and {len(values) - _MAX_LISTED_COUNT} more" if len(values) > _MAX_LISTED_COUNT else text


def format_ranges(numbers: Iterable[int]) -> list[str]:
    """Return texts such as "3-7" and "9" for ascending `numbers`."""
    groups = itertools.groupby(enumerate(numbers), lambda pair: pair[1] - pair[0])
    runs = ([number for _, number in pairs] for _, pairs in groups)
    return [f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs]


def format_change(change: Mapping[str, Any]) -> str:
    """Format the result of `views.describe_change`."""
    if change["type"] == "set":
        texts = {
            key: "" if value is None else json.dumps(value, ensure_ascii=False)
            for key, value in change["settings"].items()
        }
        if isinstance(code := change["settings"].get("code"), dict):
            texts["code"] = json.dumps({key: code.get(key) for key in ("command", "archive_hash")}, ensure_ascii=False)
        return "set " + " ".join(f"{key}={text}" for key, text in texts.items())
    if change["type"] == "revert":
        return f"revert to round {change['round']}"
    if change["type"] == "drop":
        return f"drop the models of the rounds {' '.join(format_ranges(change['rounds']))}"
    if change["type"] == "create_study":
        return f"create {format_list(change['names'])}, proposed by {change['proposer']}"
    if change["type"] == "invite_member":
        return f"invite {change['member']} to {format_list(change['names'])}"
    if change["type"] == "delete_study":
        return f"delete the models of {format_list(change['names'])}"
    if change["type"] == "upgrade":
        exclusion = " without the outdated members" if change["exclude_outdated"] else ""
        return f"upgrade to ledger format {change['format_version']}{exclusion}"
    if "member" not in change:
        return str(change["type"])
    replacement = f" by {change['replacement']}" if "replacement" in change else ""
    site = f" as site {change['site_id']}" if "site_id" in change else ""
    return f"{change['type'].replace('_', ' ')} {change['member']}{replacement} ({change['fingerprint']}){site}"


def format_evaluator_refusal(name: str) -> str:
    return (
        f"{name!r} is an evaluator, which only downloads and scores models: it cannot train, vote, publish a model or "
        "submit statistics; use Client.get_model and Client.submit_evaluation"
    )


def format_approval(approval: str) -> str:
    """Format the `approval` of a study's code."""
    texts = {"trusted": "approved by trusted_code_authors", "none": "not approved"}
    return f"{texts.get(approval, approval)} at this site"


def format_bytes(byte_count: float) -> str:
    from rich.filesize import decimal

    return decimal(round(byte_count))


def format_rate(bytes_per_second: float) -> str:
    megabits_per_second = bytes_per_second * 8 / 1e6
    return f"{megabits_per_second:.0f} Mbit/s" if megabits_per_second >= 100 else f"{megabits_per_second:.3g} Mbit/s"


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("days", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{seconds:.0f} s"
