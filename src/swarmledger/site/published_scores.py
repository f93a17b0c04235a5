"""The scores of published models by site.

The state stores them by name, so it mixes those of two sites that have had one name. The log has each score's signer.
"""

import collections
import contextlib
import itertools
from collections.abc import Iterable

from msgspec.structs import replace

from swarmledger.ledger.commands.model_records import PublishedModels, ScoreModel, SiteScores
from swarmledger.ledger.commands.published_models import add_scores
from swarmledger.ledger.commands.records import Command
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.history import History
from swarmledger.site.reader import SiteReader
from swarmledger.site.site_names import SiteNameIndex, SiteNames


def may_mix_sites(history: History, models: PublishedModels) -> bool:
    """Return whether several keys have had a name with scores. This needs no complete history."""
    names = {key: item.name for key, item in history.departures.items()}
    key_counts = collections.Counter((names | {item.key: item.name for item in history.state.members}).values())
    has_reused_name = any(key_counts[name] > 1 for model in models for name in model.scores)
    return has_reused_name and (not history.is_complete or SiteNames(history).has_reused_name)


def separate_scores(names: SiteNameIndex, models: PublishedModels, commands: Iterable[Command]) -> PublishedModels:
    """Return `models` with the members' scores by `names.get_label`. `commands` is the whole log."""
    scores = collections.defaultdict[str, SiteScores](dict)
    for command in commands:
        if isinstance(operation := command.operation, ScoreModel) and names.has_key(command.signer):
            with contextlib.suppress(LedgerError):
                scores[operation.name] = add_scores(scores[operation.name], names.get_label(command.signer), operation)
    return tuple(replace(model, scores=scores[model.name]) for model in models)


def read_published_models(reader: SiteReader) -> PublishedModels:
    if not may_mix_sites(reader.history, models := reader.command_state.published_models):
        return models
    commands = (command for item in reader.iterate_entries() for command in item.entry.list_commands())
    return separate_scores(
        SiteNames(reader.history), models, itertools.chain(commands, reader.open_state.list_commands())
    )
