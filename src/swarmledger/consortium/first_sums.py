"""Secure studies that share an initial model take their first sums from the same sites.

If a site trains alike in two studies, the sum of {a, b, c, d} minus that of {a, b, c} is the update of d. So each such
study has the same founders, `min_first_updates` is their number, and nobody joins before the first merge. The studies
of a sweep are founded together. A later study must invite exactly the sites of the earlier sum, and needs all of them.
"""

from collections.abc import Sequence

from swarmledger.consortium.founding import Draft
from swarmledger.errors import RequestError
from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.signing import Key
from swarmledger.site.directory import DRAFT_NAME, Site, read_genesis
from swarmledger.site.reader import SiteReader
from swarmledger.site.studies import has_genesis, list_study_paths


def find_first_sum_keys(site: Site, templates: Sequence[Genesis]) -> frozenset[Key] | None:
    """Return the sites from which the secure ones of `templates` must take their first sums, or None for any."""
    names = {template.settings.name for template in templates}
    model_hashes = {template.model_hash for template in templates if template.settings.secure_aggregation}
    for path in list_study_paths(site) if model_hashes else ():
        if path.name in names:
            continue
        other = Site(path).read_genesis() if has_genesis(path) else read_genesis(path / DRAFT_NAME)
        if other.settings.secure_aggregation and other.model_hash in model_hashes:
            if not has_genesis(path):
                raise _create_order_error(path.name)
            if other.settings.min_first_updates is not None:
                return frozenset(founder.key for founder in other.founders)
            with SiteReader(Site(path)) as reader:
                reader.check_history(0)
                for committed in reader.iterate_entries(1):
                    if committed.entry.updates:
                        return frozenset(update.signer for update in committed.entry.updates)
                if not reader.history.state.is_finished:
                    raise _create_order_error(path.name)
    return None


def check_first_sums(site: Site, drafts: Sequence[Draft], invited_keys: Sequence[Key], min_founder_count: int) -> None:
    """Refuse a proposal whose first sums could be subtracted from each other, or from one of this site's studies."""
    secure = [draft.template for draft in drafts if draft.template.settings.secure_aggregation]
    keys = find_first_sum_keys(site, secure)
    is_fixed = all(template.settings.min_first_updates is not None for template in secure)
    has_same_sites = keys is None or (set(invited_keys) == keys and min_founder_count == len(keys))
    if (keys is not None or len(secure) > 1) and not (is_fixed and has_same_sites):
        raise RequestError(
            "invalid_proposal",
            "another secure study has the same initial model, and the difference of two first sums from other sites "
            "could reveal an update; propose the study at a site of that study, or with another initial model",
        )


def _create_order_error(name: str) -> RequestError:
    return RequestError(
        "invalid_proposal",
        f"the secure study {name!r} has the same initial model and no merge yet, and both first sums must be from the "
        "same sites; wait for that merge, propose both studies with one --sweep, or use another initial model",
    )
