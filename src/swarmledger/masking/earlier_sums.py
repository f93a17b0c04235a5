"""The earlier masked sums from the same base model that contain a site's update, which its next header declares.

A base model recurs after a revert or an unrecoverable sum, and a deterministic trainer then repeats itself.
"""

from swarmledger.ledger.entry import Entry, UpdateHeader, find_masked_list
from swarmledger.ledger.history import History
from swarmledger.ledger.masked_sums import EarlierSum
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.masking.ring import get_clip_distance


def may_have_earlier_sums(state: StudyState, header: UpdateHeader) -> bool:
    """Return False if `state` alone shows that `header` has no earlier sum to declare."""
    if not (state.settings.secure_aggregation and header.distance) or header.round <= state.round:
        return False
    last_update = state.previous_masked_list.updates[0] if state.previous_masked_list else None
    return not (last_update and last_update.round == state.round and last_update.base_model_hash != state.model_hash)


def list_rounds_with_base(history: History, base_model_hash: bytes) -> list[int]:
    """Return the committed secure rounds that started from the model `base_model_hash`."""
    return [
        round_number
        for round_number, model_hash in enumerate(history.model_hashes[: history.state.round], 1)
        if model_hash == base_model_hash and history.get_settings(round_number).secure_aggregation
    ]


def describe_earlier_sum(
    history: History, entry: Entry, site: Key, header: UpdateHeader, manifest_hash: bytes
) -> EarlierSum | None:
    """Return the sum of `entry` if `site` changed it. `manifest_hash` is that of `header`, blinded for that round."""
    masked_list = find_masked_list(entry.decisions)
    updates = {update.signer: update for update in (masked_list.updates if masked_list else ()) if update.distance}
    if (listed := updates.get(site)) is None:
        return None
    get_group_index = history.get_members(entry.round).get_group_index
    group_index = get_group_index(site)
    changed_count = [*map(get_group_index, updates)].count(group_index)
    listed_weight = _compute_weight(listed, history.get_settings(entry.round))
    has_same_weight = listed_weight == _compute_weight(header, history.state.settings)
    is_repeated = has_same_weight and listed.manifest_hash == manifest_hash
    return EarlierSum(entry.round, group_index, changed_count, is_repeated)


def _compute_weight(header: UpdateHeader, settings: StudySettings) -> float:
    return header.sample_count * min(1, get_clip_distance(settings) / header.distance)
