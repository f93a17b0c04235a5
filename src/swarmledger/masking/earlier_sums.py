"""The earlier masked sums from the same base model that contain a site's update, which its next header declares.

A base model recurs after a revert or an unrecoverable sum, and a deterministic trainer then repeats itself. If that
stops a merge, the sites multiply their weights by different factors in the next round. No multiple of the earlier sum
then cancels more than a fifth of the repeated updates (journal/contribution-rule.md).
"""

from swarmledger.ledger.contributions import describe_earlier_sums
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Entry, ExclusionReason, UpdateHeader, find_masked_list
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.history import History
from swarmledger.ledger.masked_sums import EarlierSum
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState

# Any two differ by more than CANCELLING_WEIGHT_RATIO. The first is the median, and the first few are the closest.
_WEIGHT_FACTORS = (5, 3, 8, 2, 12)


def choose_weight_factor(history: History, last_entry: Entry, site: Key) -> int:
    """Return the factor for the sample count of `site` in the round after `last_entry`."""
    indices = [index for index, reason in last_entry.excluded if reason == ExclusionReason.REPEATED_UPDATE]
    if not indices or last_entry.updates or find_revert(last_entry.proposals):
        return 1
    members = history.get_members(last_entry.round)
    # The order changes with the round, so that two sites do not share a factor in every attempt.
    keys = sorted(
        (members.keys[index] for index in indices),
        key=lambda key: (members.get_group_index(key), hash_value((last_entry.parent_hash, key))),
    )
    rank = keys.index(site) if site in keys else 0
    return _WEIGHT_FACTORS[rank % len(_WEIGHT_FACTORS)]


def may_have_earlier_sums(state: StudyState, header: UpdateHeader) -> bool:
    """Return False if `state` alone shows that `header` has no earlier sum to declare."""
    if not (state.settings.secure_aggregation and header.distance) or header.round <= state.round:
        return False
    updates = state.previous_masked_list.updates if state.previous_masked_list else ()
    is_merged_model = (
        bool(updates) and updates[0].round == state.round and updates[0].base_model_hash != state.model_hash
    )
    # A merge of repeated updates can reproduce a model that was a base model before.
    return not is_merged_model or any(update.earlier_sums for update in updates)


def list_rounds_with_base(history: History, base_model_hash: bytes) -> list[int]:
    """Return the committed secure rounds that started from the model `base_model_hash`."""
    return [
        round_number
        for round_number, model_hash in enumerate(history.model_hashes[: history.state.round], 1)
        if model_hash == base_model_hash and history.get_settings(round_number).secure_aggregation
    ]


def list_earlier_sums(
    history: History, entry: Entry, site: Key, header: UpdateHeader, manifest_hash: bytes
) -> list[EarlierSum]:
    """Return the sums of `entry` that `site` changed. `manifest_hash` is that of `header`, blinded for that round."""
    masked_list = find_masked_list(entry.decisions)
    updates = masked_list.updates if masked_list else ()
    listed = next((update for update in updates if update.signer == site and update.distance), None)
    if listed is None:
        return []
    settings = history.get_settings(entry.round)
    weight_ratio = None
    if listed.manifest_hash == manifest_hash and (listed_weight := _compute_weight(listed, settings)):
        weight_ratio = _compute_weight(header, history.state.settings) / listed_weight
    return describe_earlier_sums(site, updates, history.get_members(entry.round), settings, weight_ratio)


def _compute_weight(header: UpdateHeader, settings: StudySettings) -> float:
    return header.sample_count * min(1, settings.effective_clip_distance / header.distance)
