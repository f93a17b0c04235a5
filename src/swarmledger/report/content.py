"""Assembles a report from a site's disk."""

from msgspec.structs import replace

from swarmledger.ledger.commands.privacy import describe_privacy
from swarmledger.report.folds import collect_folds, list_model_warnings, select_round
from swarmledger.report.pooled import collect_statistics
from swarmledger.report.records import Report
from swarmledger.report.rounds import summarize_rounds
from swarmledger.report.scores import collect_score_cells
from swarmledger.site.reader import SiteReader


def create_report(reader: SiteReader, round_number: int | None, min_count: int, fold_key: str | None) -> Report:
    history, model_round = reader.history, select_round(reader, round_number)
    notes = list_model_warnings(reader, model_round)
    scores = collect_score_cells(reader, model_round)
    if (budget := history.state.settings.privacy) is not None:
        notes.append("Omitted: scores and statistics, which a study with a privacy budget refuses.")
    elif not any(cell.source == "round" for cell in scores):
        notes.append(f"No site has scored the model of round {model_round}; see Client.submit_evaluation.")
    scored_names = {cell.model for cell in scores if cell.source == "published"}
    notes += (
        f"No site has scored the published model {model.name!r}; see Client.submit_published_evaluation."
        for model in reader.command_state.published_models
        if model.name not in scored_names
    )
    if any(not tensor.is_frozen for tensor in history.genesis.tensor_catalog.local_tensors):
        notes += (
            f"The published model {name!r} lacks the study's local tensors. Its scores are comparable only at sites "
            "that have fitted their own to it."
            for name in sorted(scored_names)
        )
    folds = collect_folds(reader, round_number, fold_key, min_count, notes)
    statistics, roc_curves = collect_statistics(reader.command_state.statistics, min_count, notes)
    learning_curves, participation = summarize_rounds(reader, model_round)
    counts = [*(cell.sample_count for cell in scores), *(site.sample_count for site in participation)]
    if any(count is not None and count < min_count for count in counts):
        # A pooled total minus the other sites' counts would reveal it.
        notes.append(f"Omitted: every site's sample count, because one is below {min_count}.")
        scores = [replace(cell, sample_count=None) for cell in scores]
        participation = [replace(site, sample_count=None) for site in participation]
    return Report(
        study=history.state.settings.name,
        study_id=history.state.study_id.hex(),
        round=model_round,
        model_hash=history.model_hashes[model_round].hex(),
        min_count=min_count,
        notes=notes,
        scores=scores,
        folds=folds,
        roc_curves=roc_curves,
        learning_curves=learning_curves,
        participation=participation,
        statistics=statistics,
        privacy=None if budget is None else describe_privacy(budget, reader.command_state.privacy_accounts),
    )
