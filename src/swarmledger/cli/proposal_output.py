"""Proposals as the commands print them."""

import json
from typing import Any

from swarmledger.cli.output import print_line, print_result, print_table
from swarmledger.ledger.settings import flatten_table
from swarmledger.site.directory import Site
from swarmledger.text import format_bytes, format_change, format_list

_ID_PREFIX_LENGTH = 16
# `code show` names the author, once it has verified the signature.
_HIDDEN_KEYS = "code.author", "code.signature"
_EXPLANATION_BY_STATE = {
    "pending": "The other members approve it with `swarmledger proposal approve {directory} {id_prefix}`; "
    "`swarmledger proposal list` shows how many must.",
    "approved": "It takes effect at a round boundary; `swarmledger proposal list` shows any reason for a delay.",
    "applied": "The ledger has recorded it.",
    "withdrawn": "No member approves it.",
    "superseded": "An entry has changed its subject, so it is never applied.",
}
_CREATION_EXPLANATIONS = {
    "approved": "It starts within seconds, and the other invited sites join when they approve it.",
    "applied": "`swarmledger study list` shows this site's studies.",
}
_ABANDONMENT_EXPLANATIONS = {
    "pending": "The study has no majority, so it ends once each of its remaining sites has run `study finish`. "
    "`swarmledger proposal withdraw SITE_DIR {id_prefix}` withdraws this request.",
    "applied": "The study had no majority, and is abandoned. `export`, `log` and `--continue-from` still read it.",
}


def print_proposal(response: dict[str, Any], as_json: bool, site: Site | None = None) -> None:
    """`site` is the directory whose ledger has the proposal, and None is the consortium's."""
    proposal_id, state = response["proposal_id"], response["state"]
    directory = "STUDY_DIR" if site is not None and site.config.is_consortium_study else "SITE_DIR"
    explanation = _EXPLANATION_BY_STATE[state].format(directory=directory, id_prefix=proposal_id[:_ID_PREFIX_LENGTH])
    if applied_round := response.get("applied_round"):
        explanation = (
            f"Round {applied_round} went back to this model. "
            f"To undo the rounds after it as well, pass --round {applied_round}."
        )
    if response.get("is_creation") and state in _CREATION_EXPLANATIONS:
        explanation = _CREATION_EXPLANATIONS[state]
    if response.get("is_abandonment") and state in _ABANDONMENT_EXPLANATIONS:
        explanation = _ABANDONMENT_EXPLANATIONS[state].format(id_prefix=proposal_id[:_ID_PREFIX_LENGTH])
    withdrawals = [
        f"This site no longer approves the contradicting proposal {other_id[:_ID_PREFIX_LENGTH]}."
        for other_id in response.get("withdrawn_proposal_ids", ())
    ]
    print_result(response, as_json, f"Proposal {proposal_id} is {state}.", explanation, *withdrawals)


def _format_proposal_row(proposal: dict[str, Any]) -> list[object]:
    if proposal["is_approved"]:
        is_invitation = proposal["change"]["type"] == "create_study" and not proposal["is_approved_by_this_site"]
        state = "approved; this site can still join" if is_invitation else "approved"
    elif proposal["missing_approvers"]:
        state = f"needs {proposal['approvals_needed']} more of {', '.join(proposal['missing_approvers'])}"
    else:
        state = "not approved"
    if proposal["deferral_reason"]:
        state += f"; deferred: {proposal['deferral_reason']}"
    change = format_change(proposal["change"])
    approval_cells = proposal["is_approved_by_this_site"], format_list(proposal["approvers"])
    return [proposal["proposal_id"][:_ID_PREFIX_LENGTH], change, *approval_cells, state]


def print_proposals(proposals: list[dict[str, Any]]) -> None:
    print_table([["ID", "CHANGE", "APPROVED HERE", "APPROVERS", "STATE"], *map(_format_proposal_row, proposals)])
    for proposal in proposals:
        if proposal["change"].get("studies"):
            _print_study_settings(proposal["proposal_id"], proposal["change"])


def _print_study_settings(proposal_id: str, change: dict[str, Any]) -> None:
    """Print what an operator consents to. A setting that a sweep varies has one value for each study."""
    first = change["studies"][0]
    print_line("")
    print_line(
        f"Proposal {proposal_id[:_ID_PREFIX_LENGTH]} of {change['proposer']} ({change['proposer_fingerprint']}):"
    )
    model = f"{first['parameter_count']:,} parameters, {format_bytes(first['model_bytes'])}, {first['model_hash']}"
    rows = [
        ["  invited:", ", ".join(change["members"]) + ", and every later member" * change["invites_later_members"]],
        ["  model:", model],
    ]
    tables = [dict(flatten_table(study["settings"])) for study in change["studies"]]
    tables = [{key: value for key, value in table.items() if key not in _HIDDEN_KEYS} for table in tables]
    for key in dict.fromkeys(key for table in tables for key, value in table.items() if value is not None):
        texts = [json.dumps(table.get(key), ensure_ascii=False) for table in tables]
        rows.append([f"  {key}:", texts[0] if len(set(texts)) == 1 else " | ".join(texts)])
    print_table(rows)
