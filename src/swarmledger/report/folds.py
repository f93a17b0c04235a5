"""The mean over the folds: the studies of one sweep whose initial settings differ in one key only."""

import contextlib
import statistics

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.commands.studies import iterate_studies
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.ranking import compute_mean
from swarmledger.report.pooled import collect_statistics
from swarmledger.report.records import Fold, FoldCell, Folds, ScoreCell, ScoreKey
from swarmledger.report.scores import collect_score_cells
from swarmledger.site.directory import STUDIES_NAME, Site
from swarmledger.site.reader import SiteReader
from swarmledger.site.successor import list_setting_changes
from swarmledger.text import format_list


def collect_folds(
    reader: SiteReader, round_number: int | None, fold_key: str | None, min_count: int, notes: list[str]
) -> Folds | None:
    """Without `round_number`, each fold has its newest round. Append the cause of each omission to `notes`."""
    site = reader.site
    try:
        changed_keys = compare_sweep(site)
    except (SwarmLedgerError, OSError) as error:
        if fold_key is not None:
            raise
        notes.append(f"Omitted: any mean over folds, because this site cannot read the whole sweep: {error}.")
        return None
    swept_keys = sorted(set().union(*changed_keys.values()))
    if fold_key is None:
        if not swept_keys:
            return None
        if len(candidates := [key for key in swept_keys if "fold" in key] or swept_keys) > 1:
            notes.append(f"Omitted: the mean over folds; pass --fold-key with one of {format_list(swept_keys)}.")
            return None
        fold_key = candidates[0]
    elif fold_key not in swept_keys:
        hint = f"its sweep varies {format_list(swept_keys)}" if swept_keys else "it belongs to no sweep"
        raise SwarmLedgerError(f"--fold-key {fold_key} selects no other study than this one: {hint}")
    folds = [Fold(name, None) for name, keys in changed_keys.items() if keys <= {fold_key}]
    values: dict[ScoreKey, list[float | None]] = {}
    own_name = site.read_genesis().settings.name
    for index, fold in enumerate(folds):
        fold_site = Site(site.root_path / STUDIES_NAME / fold.study)
        try:
            with contextlib.nullcontext(reader) if fold.study == own_name else SiteReader(fold_site) as fold_reader:
                fold.round, cells, warnings = _read_fold(fold_reader, round_number, min_count)
        except SwarmLedgerError as error:
            notes.append(f"Omitted: the fold {fold.study!r}, and so every mean over the folds: {error}.")
            continue
        if fold.study != own_name:
            notes += (f"The fold {fold.study!r} is in the means over the folds. {warning}" for warning in warnings)
        for cell in cells:
            key = ScoreKey(cell.model, cell.source, cell.metric, cell.scope, cell.site)
            values.setdefault(key, [None] * len(folds))[index] = cell.value
    return Folds(fold_key, folds, [_create_cell(key, items) for key, items in values.items()])


def compare_sweep(site: Site) -> dict[str, set[str]]:
    """Return the settings in which each study of the sweep differs from that of `site`."""
    if not site.config.is_consortium_study:
        return {}
    genesis, root = site.read_genesis(), Site(site.root_path)
    study_id = hash_value(genesis)
    with SiteReader(root) as reader:
        reader.check_database()
        records = [item.studies for item, _, study in iterate_studies(reader.studies) if study.study_id == study_id]
    if not records:
        raise SwarmLedgerError(f"the ledger of {root.path} lacks this study")
    changed_keys = {}
    for record in records[0]:
        other = Site(root.studies_path / record.name).read_genesis()
        if hash_value(other) != record.study_id:
            raise SwarmLedgerError(f"{root.studies_path / record.name} holds another study")
        changes = list_setting_changes(genesis.settings, other.settings)
        changed_keys[record.name] = {change.key for change in changes} - {"name"}
    return changed_keys


def _read_fold(reader: SiteReader, round_number: int | None, min_count: int) -> tuple[int, list[ScoreCell], list[str]]:
    round_number = select_round(reader, round_number)
    _, curves = collect_statistics(reader.command_state.statistics, min_count, [])
    cells = [ScoreCell(curve.name, "histogram", "auc", "pooled", value=curve.auc) for curve in curves]
    return round_number, collect_score_cells(reader, round_number) + cells, list_model_warnings(reader, round_number)


def list_model_warnings(reader: SiteReader, round_number: int) -> list[str]:
    """Return the reasons for which the model of `round_number` may not be the study's result."""
    warnings = []
    if reader.fork is not None:
        warnings.append(f"The ledger has forked, and other sites may have other results: {reader.fork.describe()}")
    if reverting_round := reader.history.scoreboard.find_reverting_round(round_number):
        warnings.append(f"Round {reverting_round} reverted this model: the study did not continue from it.")
    return warnings


def select_round(reader: SiteReader, round_number: int | None) -> int:
    """Return `round_number`, by default the newest. Require a whole ledger that has it."""
    reader.check_database()
    reader.check_history(0)
    return int(
        reader.describe_round(reader.history.state.final_round if round_number is None else round_number)["round"]
    )


def _create_cell(key: ScoreKey, values: list[float | None]) -> FoldCell:
    mean = deviation = None
    if len(numbers := [value for value in values if value is not None]) == len(values):
        mean = compute_mean([(1, value) for value in numbers])
        with contextlib.suppress(OverflowError, statistics.StatisticsError):
            deviation = statistics.stdev(numbers)
    return FoldCell(*msgspec.structs.astuple(key), values=values, mean=mean, standard_deviation=deviation)
