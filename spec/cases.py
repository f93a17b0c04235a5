"""The bounds, safety rules and reachability goals that check.py searches.

A rule is removed in a configuration that passes with every rule, so its counterexample is caused by the removal alone.
"""

from dataclasses import dataclass
from typing import ClassVar


@dataclass(frozen=True)
class Configuration:
    """Each field is a preprocessor parameter of ledger.pml, with the name in upper case."""

    source: ClassVar[str] = "ledger.pml"
    peers: int
    members: int
    round1_ballots: int
    round2_ballots: int = 0
    next_members: int = 0
    prune: bool = True
    ballot_reuse: bool = False
    copies: bool = False
    restores: bool = False
    wipes: bool = False
    backups: bool = False
    outdated: bool = False
    clones: bool = False
    confirmations: bool = False
    skips: bool = False
    complete_ballots: bool = False
    rollbacks: bool = False
    decisions: bool = False
    overwrites: bool = False
    """Whether a promise for the second instance replaces the promise and the vote of the first."""
    unmasking: bool = False
    retention: bool = False
    max_rollbacks: int = -1
    """The study's `max_rollback_count`, or -1 for the default."""
    next_max_rollbacks: int = -1
    """A value of that setting which round 1 may commit."""
    forced_change: bool = False
    """Whether every entry of round 1 makes all configured changes of the members and of that setting."""
    vote_witness: bool = False


@dataclass(frozen=True)
class StorageConfiguration:
    """Each field is a preprocessor parameter of storage.pml, with the name in upper case."""

    source: ClassVar[str] = "storage.pml"
    models: int
    corruption: bool = False
    exports: bool = False


@dataclass(frozen=True)
class CommandConfiguration:
    """Each field is a preprocessor parameter of commands.pml, with the name in upper case."""

    source: ClassVar[str] = "commands.pml"
    requests: int


@dataclass(frozen=True)
class UpgradeConfiguration:
    """Each field is a preprocessor parameter of upgrades.pml, with the name in upper case."""

    source: ClassVar[str] = "upgrades.pml"
    peers: int
    entries: int


@dataclass(frozen=True)
class ClosingConfiguration:
    """Each field is a preprocessor parameter of closing.pml, with the name in upper case."""

    source: ClassVar[str] = "closing.pml"
    peers: int
    records: int


@dataclass(frozen=True)
class HandoverConfiguration:
    """Each field is a preprocessor parameter of handover.pml, with the name in upper case."""

    source: ClassVar[str] = "handover.pml"
    peers: int
    records: int


CONFIGURATIONS: dict[
    str,
    Configuration
    | StorageConfiguration
    | CommandConfiguration
    | UpgradeConfiguration
    | ClosingConfiguration
    | HandoverConfiguration,
] = {
    "ballots": Configuration(3, 3, 4, unmasking=True),
    "restarts": Configuration(3, 3, 2, prune=False, ballot_reuse=True, copies=True, restores=True),
    "disks_2": Configuration(2, 2, 4, copies=True, restores=True, skips=True),
    "disks_3": Configuration(3, 3, 3, copies=True, restores=True, skips=True, unmasking=True),
    "disks_4": Configuration(4, 4, 2, copies=True, restores=True, skips=True),
    "disks_5": Configuration(5, 5, 2, copies=True, restores=True, skips=True),
    "wipes": Configuration(3, 3, 3, copies=True, wipes=True, skips=True, unmasking=True),
    "wipes_4": Configuration(4, 4, 2, copies=True, wipes=True, skips=True),
    "copies_4": Configuration(4, 4, 2, copies=True, skips=True),
    "clones_2": Configuration(2, 2, 3, copies=True, restores=True, clones=True, skips=True, complete_ballots=True),
    "clones_skips_2": Configuration(2, 2, 2, copies=True, restores=True, clones=True, skips=True),
    "clones": Configuration(3, 3, 2, copies=True, clones=True, skips=True, unmasking=True),
    "clones_confirmed": Configuration(3, 3, 2, copies=True, clones=True, confirmations=True),
    "replace_two": Configuration(5, 3, 2, round2_ballots=1, next_members=3, unmasking=True),
    "remove_two": Configuration(5, 5, 1, round2_ballots=2, next_members=3),
    "add_one": Configuration(4, 3, 1, round2_ballots=1, next_members=4, copies=True, restores=True, unmasking=True),
    "recovery_2_1": Configuration(3, 3, 2, round2_ballots=1, copies=True, restores=True),
    "recovery_1_2": Configuration(3, 3, 1, round2_ballots=2, copies=True, restores=True),
    "rollbacks": Configuration(3, 3, 2, rollbacks=True, skips=True, unmasking=True),
    "decisions": Configuration(3, 3, 1, round2_ballots=2, decisions=True, copies=True, restores=True, unmasking=True),
    "decisions_rollbacks": Configuration(3, 3, 1, round2_ballots=1, decisions=True, rollbacks=True),
    "overwrites": Configuration(3, 3, 2, round2_ballots=1, decisions=True, copies=True, overwrites=True),
    "backups": Configuration(3, 3, 2, copies=True, restores=True, wipes=True, backups=True, skips=True),
    "markers": Configuration(2, 2, 2, rollbacks=True, backups=True),
    "grown": Configuration(3, 1, 3, next_members=3, copies=True, wipes=True, backups=True, outdated=True),
    "removed": Configuration(4, 2, 2, next_members=3, copies=True, wipes=True, backups=True, outdated=True),
    "grown_3": Configuration(5, 3, 2, next_members=5, wipes=True, backups=True, outdated=True),
    "moved": Configuration(3, 1, 2, next_members=3, copies=True, clones=True, outdated=True),
    "moved_2": Configuration(4, 2, 2, next_members=3, backups=True, clones=True, outdated=True),
    "retention": Configuration(3, 3, 1, round2_ballots=1, copies=True, restores=True, retention=True),
    "retention_replace": Configuration(5, 3, 1, round2_ballots=2, next_members=3, retention=True),
    "clones_unsplit_2": Configuration(2, 2, 3, copies=True, restores=True, clones=True, skips=True),
    "reboots_4": Configuration(4, 4, 2, copies=True, restores=True, skips=True, max_rollbacks=1),
    "reboots_mixed_4": Configuration(4, 4, 2, copies=True, restores=True, wipes=True, skips=True, max_rollbacks=1),
    "reboots_5": Configuration(5, 5, 2, restores=True, skips=True, max_rollbacks=1),
    "reboots_copies_5": Configuration(5, 5, 2, copies=True, restores=True, max_rollbacks=1),
    "reboots_confirmed": Configuration(
        3, 3, 2, copies=True, wipes=True, skips=True, confirmations=True, max_rollbacks=0
    ),
    "reboots_ballots": Configuration(3, 3, 3, wipes=True, max_rollbacks=0),
    "reboots_backups": Configuration(4, 4, 2, wipes=True, backups=True, max_rollbacks=0),
    "reboots_wipes_5": Configuration(5, 5, 2, wipes=True, max_rollbacks=0),
    "reboots_clones": Configuration(4, 4, 2, clones=True, max_rollbacks=1),
    "reboots_add": Configuration(
        4, 3, 1, round2_ballots=2, next_members=4, restores=True, max_rollbacks=0, next_max_rollbacks=1
    ),
    "reboots_remove": Configuration(
        4, 4, 1, 2, next_members=3, restores=True, max_rollbacks=1, next_max_rollbacks=0, forced_change=True
    ),
    "reboots_remove_5": Configuration(
        5, 5, 1, 2, next_members=4, restores=True, max_rollbacks=0, next_max_rollbacks=1, forced_change=True
    ),
    "reboots_raise": Configuration(3, 3, 1, round2_ballots=2, restores=True, max_rollbacks=0, next_max_rollbacks=1),
    "reboots_grown": Configuration(5, 3, 2, next_members=5, restores=True, max_rollbacks=0, next_max_rollbacks=1),
    "vote_witness_2": Configuration(2, 2, 2, confirmations=True, skips=True, vote_witness=True),
    "vote_witness_3": Configuration(3, 3, 2, vote_witness=True),
    "vote_witness_grown": Configuration(3, 1, 2, next_members=3, vote_witness=True),
    "files": StorageConfiguration(4),
    "corrupt_files": StorageConfiguration(3, corruption=True),
    "exports": StorageConfiguration(3, exports=True),
    "commands": CommandConfiguration(4),
    "upgrades": UpgradeConfiguration(4, 4),
    "closing": ClosingConfiguration(3, 5),
    "handover": HandoverConfiguration(5, 2),
    "handover_4": HandoverConfiguration(4, 3),
}

# Configuration that is searched only if it is named -> its memory limit in megabytes.
LARGE_CONFIGURATIONS = {
    "clones_unsplit_2": 12_288,
    "vote_witness_3": 20_480,
    "reboots_mixed_4": 20_480,
    "reboots_copies_5": 20_480,
    "reboots_add": 4096,
    "reboots_remove_5": 4096,
}

# Rule in a model -> (configuration, property that must be violated without the rule).
RULES = {
    "PROMISE_ONLY_HIGHER": ("ballots", "agreement"),
    "ACCEPT_RESPECTS_PROMISE": ("ballots", "agreement"),
    "ACCEPT_RAISES_PROMISE": ("ballots", "agreement"),
    "PHASE1_MAJORITY": ("ballots", "agreement"),
    "REPROPOSE_ACCEPTED": ("ballots", "agreement"),
    "REPROPOSE_HIGHEST": ("ballots", "agreement"),
    "CERTIFICATE_MAJORITY": ("ballots", "agreement"),
    "CERTIFICATE_ONE_BALLOT": ("ballots", "agreement"),
    "DURABLE_PROMISE": ("ballots", "agreement"),
    "DURABLE_VOTE": ("ballots", "agreement"),
    "MODEL_BEFORE_VOTE": ("ballots", "durability"),
    "ONE_ENTRY_PER_BALLOT": ("restarts", "agreement"),
    "NEW_BALLOT_AFTER_RESTART": ("restarts", "agreement"),
    "INCARNATION_IN_BALLOT": ("restarts", "agreement"),
    "OWN_PROMISE_FIRST": ("disks_3", "agreement"),
    "FRESH_INCARNATION": ("disks_3", "agreement"),
    "COPY_KEEPS_PROMISE": ("disks_3", "agreement"),
    "COPY_KEEPS_VOTE": ("disks_3", "agreement"),
    "TRUSTED_PROMISES_ONLY": ("disks_3", "agreement"),
    "NAMED_INCARNATION": ("disks_3", "agreement"),
    "EVERY_MEMBER_PROMISES": ("disks_3", "agreement"),
    "UNTRUSTED_EXACT_BALLOT": ("disks_3", "agreement"),
    "UNTRUSTED_OWN_PROMISE": ("restarts", "agreement"),
    "UNTRUSTED_PROPOSES_ALL_MEMBER": ("disks_5", "agreement"),
    "MINORITY_LOSES_STATE": ("disks_3", "agreement"),
    "REFUSE_MAJORITY_WIPED": ("wipes", "agreement"),
    "COPY_IS_DETECTED": ("grown", "agreement"),
    "REPLACED_DISK_NEEDS_TRUSTED_HALF": ("backups", "agreement"),
    "ORIGINALS_ARE_NO_HALF": ("moved_2", "agreement"),
    "COPY_KEEPS_WIPED_FLAG": ("wipes", "agreement"),
    "NAMED_MEMBER_NEEDS_CONFIRMATION": ("clones", "agreement"),
    "CONFIRMED_DISK_HAS_NO_CLONE": ("clones_confirmed", "agreement"),
    "SKIP_LEAVES_HALF": ("disks_4", "agreement"),
    "SKIP_NEEDS_MAJORITY": ("clones_2", "agreement"),
    "LOST_MODEL_IS_LOST_STATE": ("wipes", "agreement"),
    "COMMIT_BEFORE_NEXT_ROUND": ("replace_two", "agreement"),
    "MEMBERS_FROM_PARENT": ("replace_two", "durability"),
    "MEMBERS_APPLY_NEXT_ROUND": ("replace_two", "agreement"),
    "INCARNATION_APPLIES_NEXT_ROUND": ("recovery_2_1", "agreement"),
    "NEXT_MEMBERS_STORE_MODEL": ("replace_two", "durability"),
    "FIRST_VOTE_NEEDS_MODEL": ("retention", "durability"),
    "NEW_MODEL_NEEDS_STORAGE": ("retention", "durability"),
    "PHASE1_PER_DECISION": ("decisions", "agreement"),
    "NEXT_PROMISE_CLOSES_INSTANCE": ("overwrites", "agreement"),
    "AHEAD_MARKER_DISTRUSTS": ("rollbacks", "agreement"),
    "MISSING_MARKER_DISTRUSTS": ("rollbacks", "agreement"),
    "MARKER_COVERS_PROMISE": ("rollbacks", "agreement"),
    "MARKER_COVERS_VOTE": ("rollbacks", "agreement"),
    "MARKER_SPANS_INCARNATIONS": ("markers", "agreement"),
    "MARKER_NEVER_DECREASES": ("markers", "agreement"),
    "CONFIRM_ONLY_CURRENT_DISK": ("rollbacks", "agreement"),
    "REBOOT_QUORUM_SIZE": ("reboots_5", "agreement"),
    "REBOOT_QUORUM_IS_MAJORITY": ("reboots_backups", "agreement"),
    "REPLACED_PROMISE_IS_ABSENT": ("reboots_ballots", "agreement"),
    "REPLACED_VOTE_IS_ABSENT": ("reboots_wipes_5", "agreement"),
    "ROLLBACK_LIMIT_FROM_PARENT": ("reboots_raise", "agreement"),
    "ROLLBACK_LIMIT_OF_OWN_ROUND": ("reboots_grown", "agreement"),
    "WITNESS_COVERS_PROMISE": ("vote_witness_3", "agreement"),
    "WITNESS_COVERS_VOTE": ("vote_witness_2", "agreement"),
    "WITNESS_COMPARE_AND_SET": ("vote_witness_2", "agreement"),
    "AHEAD_WITNESS_IS_LOST_STATE": ("vote_witness_grown", "agreement"),
    "LEADER_WRITES_STATE_FORMAT": ("upgrades", "compatibility"),
    "UPGRADE_HAS_OLD_FORMAT": ("upgrades", "compatibility"),
    "STOP_BEFORE_UPGRADE": ("upgrades", "compatibility"),
    "DIRECTORY_FOLLOWS_LEDGER": ("upgrades", "compatibility"),
    "APPROVAL_OUTSIDE_STATE": ("closing", "compatibility"),
    "UPGRADE_PRECEDES_CLOSING": ("closing", "compatibility"),
    "CLOSING_ENTRY_RAISES_VERSION": ("closing", "compatibility"),
    "CLOSING_KEEPS_MODEL": ("closing", "finality"),
    "COUNT_SPANS_ENTRIES": ("closing", "record"),
    "LATEST_REPORT_COUNTS": ("closing", "record"),
    "NEXT_MEMBERS_HOLD_DECISIONS": ("handover", "durability"),
    "HOLDERS_ARE_A_MAJORITY": ("handover", "durability"),
    "HOLDERS_ARE_NEXT_MEMBERS": ("handover", "durability"),
    "ENTRY_COMMAND_AWAITS_PHASE1": ("handover", "durability"),
    "NEXT_SEQUENCE": ("commands", "order"),
    "ANSWER_NEEDS_OWN_COMMAND": ("commands", "order"),
    "RELEASE_AFTER_COMMIT": ("ballots", "privacy"),
    "ONE_LIST_PER_ROUND": ("decisions", "privacy"),
    "SEEDS_PER_ROUND": ("replace_two", "privacy"),
    "DIFFERENCE_SYNCED": ("files", "durability"),
    "DIFFERENCE_NAME_SYNCED": ("files", "durability"),
    "BASE_IS_FULL_FILE": ("files", "durability"),
    "BASE_KEPT": ("files", "durability"),
    "FULL_FILE_SYNCED": ("files", "durability"),
    "FULL_NAME_SYNCED": ("files", "durability"),
    "REBUILD_AFTER_FAILED_SYNC": ("files", "durability"),
    "START_SYNCS_DIRECTORY": ("files", "durability"),
    "START_KEEPS_BASE": ("files", "durability"),
    "START_NEEDS_BASE": ("corrupt_files", "durability"),
    "CORRUPT_BASE_INVALIDATES": ("corrupt_files", "durability"),
    "READER_OPENS_DIFFERENCE_FIRST": ("exports", "export"),
}

# Further configurations that must fork without a rule: a removed site, an intact outdated member, a moved founder.
FURTHER_COUNTEREXAMPLES = {
    "COPY_IS_DETECTED": ("removed", "grown_3", "moved"),
    "NAMED_MEMBER_NEEDS_CONFIRMATION": ("reboots_4",),
}

# Predicate in a model -> configuration in which a commit or a state must satisfy it.
WITNESSES = {
    "COMMIT_BY_SUCCESSOR": "ballots",
    "COMMIT_PAST_IDLE_LEADER": "ballots",
    "COMMIT_BY_ALL_MEMBER_BALLOT": "disks_3",
    "COMMIT_BY_MEMBER_THAT_LOST_STATE": "disks_5",
    "COMMIT_AFTER_LOST_MODEL": "copies_4",
    "COMMIT_AFTER_HALF_VOTED": "copies_4",
    "COMMIT_BY_REBOOT_BALLOT": "reboots_4",
    "COMMIT_BY_JOINER": "replace_two",
    "COMMIT_BY_RECORDED_INCARNATION": "recovery_1_2",
    "COMMIT_BY_MEMBER_WITHOUT_MODEL": "retention",
    "ACKNOWLEDGED_ACROSS_GROWTH": "handover",
    "VOTE_BEFORE_FULL_FILE": "files",
    "REBUILD_AFTER_POWER_LOSS": "files",
    "BASE_PRUNED_AFTER_DIFFERENCE": "files",
}
