"""Moves the approvals, addresses and evaluations that formats 1 to 4 kept outside the ledger into the log.

Each acknowledged record was on a majority of the members. So every member sends its records in commands, and the
import is complete once the intact disks among them intersect every majority, or all members have sent theirs. Only
then do the approvals count. Until then, a leader proposes no entry and no other command, and no new disk is recorded:
a recorded disk counts as intact.
"""

from collections.abc import Container

from msgspec.structs import replace

from swarmledger.ledger.commands.context import CommandContext
from swarmledger.ledger.commands.records import ImportProgress, ImportRecords
from swarmledger.ledger.encoding import encode_value
from swarmledger.ledger.governance import SignedApprovals
from swarmledger.ledger.signing import Key


def add_records(context: CommandContext, progress: ImportProgress, key: Key, records: ImportRecords) -> ImportProgress:
    """Return `progress` after the member `key` has sent `records`."""
    members, new = context.configuration.members, omit_known_records(context, progress, (), records)
    approval_records = {record.signer: record for record in (*progress.approval_records, *new.approval_records)}
    sources = dict(progress.sources) | ({key: records.is_intact} if records.is_last else {})
    return ImportProgress(
        len(sources) == len(members) or sum(sources.values()) > len(members) - members.majority,
        tuple(sources.items()),
        tuple(approval_records.values()),
        progress.proposals + new.proposals,
    )


def omit_known_records(
    context: CommandContext, progress: ImportProgress, evaluation_signatures: Container[bytes], records: ImportRecords
) -> ImportRecords:
    """Return `records` without those that have no effect. `evaluation_signatures` are those in the log."""
    evaluations = tuple(item for item in records.evaluations if item.signature not in evaluation_signatures)
    if progress.is_complete or not context.needs_import:
        return replace(records, approval_records=(), proposals=(), evaluations=evaluations)
    configuration, known_proposals = context.configuration, set(map(encode_value, progress.proposals))
    versions = {record.signer: (record.sequence, record.signature) for record in progress.approval_records}

    def is_new(record: SignedApprovals) -> bool:
        return (
            (record.sequence, record.signature) > versions.get(record.signer, (-1, b""))
            and record.signer in configuration.members
            and record.key_generation >= configuration.get_key_generation(record.signer)
        )

    return replace(
        records,
        approval_records=tuple(filter(is_new, records.approval_records)),
        proposals=tuple(item for item in records.proposals if encode_value(item) not in known_proposals),
        evaluations=evaluations,
    )
