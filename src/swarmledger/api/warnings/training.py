"""The warnings about what the trainers submit. They read only the ledger, so every peer shows the same ones."""

import math
import statistics
from collections.abc import Iterator

from swarmledger.api.warnings.alert import Alert
from swarmledger.ledger.entry import has_index_conflict
from swarmledger.ledger.history import History
from swarmledger.ledger.outliers import Divergence
from swarmledger.ledger.state import StudyState
from swarmledger.masking.ring import decode_previous_scale
from swarmledger.merge.ring.withholding import MAX_DOMINANCE_RATIO
from swarmledger.text import format_list

_UNEQUAL_STEP_RATIO = 10
_WITHHOLDING_CAUSES = {
    "too_few_sites": (
        "fewer than {count} sites of a group changed them, so their sum would expose a site; train them at more sites, "
        "or make them local tensors"
    ),
    "dominant_site": (
        "the weighted change of one site is over {ratio} times that of the rest of its group, so their sum would "
        "expose it; if divergent_update names a site, check its trainer; otherwise lower the sample_count that the "
        "largest site reports, or set max_steps_per_round"
    ),
    "repeated_update": (
        "sites repeated their updates from an earlier round with this base model, so the difference of the two sums "
        "would expose a site; if this repeats, derive the trainers' random seeds from the round"
    ),
    "inaccurate": (
        "no scale bounds their error by 5%; later rounds have 24-bit codes, and if this repeats, make the sites' "
        "sample counts less unequal, or before ledger format 6 store a 16-bit matrix as float32"
    ),
}


def check_withheld_tensors(state: StudyState) -> Iterator[Alert]:
    """The warning lasts until a secure round withholds nothing."""
    masked_list = state.previous_masked_list
    if not (state.settings.secure_aggregation and masked_list and (scale := decode_previous_scale(state))):
        return
    parts = []
    for reason, cause in _WITHHOLDING_CAUSES.items():
        if names := [name for name, item in scale.withheld_tensors.items() if item == reason]:
            description = cause.format(count=state.contribution_rule.min_group_updates, ratio=MAX_DOMINANCE_RATIO)
            parts.append(f"the tensors {format_list(names)} ({reason}): {description}")
    if parts:
        yield Alert("withheld_tensors", f"round {masked_list.updates[0].round} did not merge {'; nor '.join(parts)}")


def check_index_conflict(history: History) -> Iterator[Alert]:
    """The warning lasts until the next merge. The headers of a secure round show no conflict."""
    if has_index_conflict(updates := history.last_updates):
        names = history.list_names(update.signer for update in updates if update.index_digest)
        yield Alert(
            "withheld_tensors",
            f"round {updates[0].round} did not merge the integer tensors with several elements, because "
            f"{format_list(names)} changed them differently; make them local tensors, or change them alike",
        )


def check_divergences(history: History) -> Iterator[Alert]:
    """The warning persists for several merges after its round, because a merged update stays in the model."""
    divergences = [item for items in history.recent_divergences for item in items if item.key in history.state.members]
    if not divergences:
        return
    names = {item.key: history.state.members.get_member(item.key).name for item in divergences}
    newest = {(item.key, item.quantity): item for item in divergences}
    descriptions = [
        f"{names[item.key]} in round {item.round} ({_describe_divergence(item)})" for item in newest.values()
    ]
    remedy = "check the trainer and the data there"
    if merged_rounds := [item.round for item in divergences if item.is_merged]:
        remedy += (
            f", and if the model has degraded, run `swarmledger study revert SITE_DIR --round {merged_rounds[0] - 1}`"
        )
    yield Alert(
        "divergent_update", f"divergent update from {format_list(descriptions)}; {remedy}", list(names.values())
    )


def check_step_counts(history: History) -> Iterator[Alert]:
    """Sites that did not train in the last merge, or did not count their steps, are not compared."""
    members = history.state.members
    step_counts = {
        item.signer: item.step_count for item in history.last_updates if item.step_count and item.signer in members
    }
    if not step_counts:
        return
    median = statistics.median_low(step_counts.values())
    fewest, most = min(step_counts, key=step_counts.__getitem__), max(step_counts, key=step_counts.__getitem__)
    limit = history.state.settings.max_steps_per_round
    # Under a limit, the remaining difference is due to slow sites, and no setting removes it.
    if step_counts[most] >= _UNEQUAL_STEP_RATIO * step_counts[fewest] and (limit is None or step_counts[most] > limit):
        name = members.get_member(most).name
        suggested_limit = min(median, step_counts[most] // 2)
        remedy = (
            f"limit them with `swarmledger study set SITE_DIR max_steps_per_round={suggested_limit}`"
            if limit is None
            else f"make its trainer obey max_steps_per_round, which is {limit}"
        )
        yield Alert(
            "unequal_steps",
            f"{name} took {step_counts[most]} steps in round {history.last_updates[0].round} and "
            f"{members.get_member(fewest).name} took {step_counts[fewest]}, which pulls the model toward the faster "
            f"site's data; {remedy}",
            [name],
        )


def _describe_divergence(divergence: Divergence) -> str:
    if divergence.quantity == "sample_count":
        cause = f"{divergence.ratio:.3g} times its previous sample_count"
    elif divergence.quantity == "sample_share":
        cause = (
            f"{divergence.ratio:.3g} times the sample_count of all smaller sites together; "
            "if that is right, raise max_sample_count_ratio"
        )
    elif divergence.ratio == math.inf:
        cause = "infinitely far from the base model"
    else:
        cause = f"{divergence.ratio:.3g} times as far from the base model as the median update"
    return f"{cause}, {'merged' if divergence.is_merged else 'not merged'}"
