"""Every view shows the same score of a model, on random histories with reverts and changing members."""

import asyncio
import random
from types import SimpleNamespace

import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from swarmledger.api import dashboard_scores
from swarmledger.cli import records
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from swarmledger.ledger.views import describe_best_round
from swarmledger.report.content import create_report
from swarmledger.report.page import render_page
from swarmledger.report.rows import iterate_rows
from tests.report.test_content import RecordedStudy


def create_history(seed):
    """Return the study, the expected (score, estimate count) of each round, and the reverted rounds."""
    generator, study = random.Random(seed), RecordedStudy()
    key_indices, unused_indices = {site: site for site in range(3)}, list(range(3, 12))
    origins, ancestors, members, values = [0], [{0}], [], {}
    for round_number in range(1, 30):
        members.append(set(key_indices))
        choice, origin, site = generator.random(), origins[-1], generator.choice(list(key_indices))
        record = study.records[key_indices[site]]
        if choice < 0.1:
            origin = generator.choice(sorted(set(origins)))
            study.commit_entry(study.create_revert(origin, approvers=list(key_indices.values())))
        elif choice < 0.2 and len(key_indices) > 2:
            study.commit_change(RemoveMember(record.name, record.key))
            del key_indices[site]
        elif choice < 0.3 and unused_indices:
            study.commit_change(AddMember(study.records[index := unused_indices.pop()]))
            key_indices[index] = index
        elif choice < 0.35 and unused_indices:
            key_indices[site] = unused_indices.pop()
            new_record = study.records[key_indices[site]]
            study.commit_change(ReplaceMember(record.name, record.key, new_record, study.keys[site]))
        else:
            # A model is scored once, so that no later report overrides a value.
            sites = [] if origin in values else [item for item in key_indices if generator.random() < 0.8]
            aucs = {item: generator.random() for item in sites}
            updates = [
                study.create_update(
                    index, sample_count=100 * (item + 1), base_model_metrics={"auc": aucs[item]} if item in aucs else {}
                )
                for item, index in key_indices.items()
            ]
            updates.sort(key=lambda update: study.state.members.keys.index(update.signer))
            study.commit_entry(study.create_entry(updates))
            values |= {origin: aucs} if aucs else {}
            origin = round_number
        ancestors.append(ancestors[-1 if origin == round_number else origin] | {origin})
        origins.append(origin)
    members.append(set(key_indices))
    scores = {}
    for origin, aucs in values.items():
        counted = dict(aucs)
        for site in members[origin] - aucs.keys():
            rounds = [number for number in sorted(values) if number in ancestors[-1] and site in values[number]]
            if rounds:
                counted[site] = values[max((item for item in rounds if item < origin), default=rounds[0])][site]
        mean = sum((site + 1) * value for site, value in counted.items()) / sum(site + 1 for site in counted)
        scores[origin] = pytest.approx(mean), len(counted) - len(aucs)
    expected = {number: scores[origin] for number, origin in enumerate(origins) if origin in scores}
    return study, expected, {number for number, origin in enumerate(origins) if origin not in ancestors[-1]}


@pytest.mark.parametrize("seed", range(40))
def test_all_views_show_the_mean_over_the_models_own_members(seed, tmp_path, monkeypatch):
    study, expected, reverted_rounds = create_history(seed)
    history, scoreboard, reader = study.history, study.history.scoreboard, study.create_reader()
    kept = {number: score for number, score in expected.items() if number not in reverted_rounds}
    kept_values = {number: value for number, (value, _) in kept.items()}
    kept_counts = {number: count for number, (_, count) in kept.items() if count}
    model_rounds = {number for number in kept if scoreboard.origin_rounds[number] == number}
    model_values = {number: kept_values[number] for number in model_rounds}
    model_counts = {number: kept_counts[number] for number in model_rounds & kept_counts.keys()}

    report = create_report(reader, study.state.round, 1, None)
    rows = [row for row in iterate_rows(report) if row.source == "merged_model"]
    assert {row.position: row.value for row in rows if row.section == "learning_curve"} == model_values
    assert {row.position: row.value for row in rows if row.section == "estimate_count"} == model_counts
    assert render_page(report).count(b'class="estimated"') == len(model_counts) * (len(model_values) > 1)
    for number in model_rounds - model_counts.keys():
        cells = create_report(reader, number, 1, None).scores
        assert [cell.value for cell in cells if cell.scope == "weighted_mean"] == [model_values[number]]

    if best := describe_best_round(history, scoreboard, "auc", "max"):
        assert (best["value"], len(best["estimated_members"])) == kept[best["round"]]
    assert bool(best) == bool(kept)

    reader.site.check_output_path = lambda _: None
    first_entry = {"round": 0, "proposed_at": "2020-01-01T00:00:00+00:00", "members": [], "leader": None}
    reader.describe_round = lambda _: first_entry | {"updates": [], "excluded": [], "model_hash": ""}
    reader.iterate_entries = lambda _: study.entries
    records._write_curves(reader, records._describe_entries(reader, 0), tmp_path)
    for path in [*tmp_path.glob("study"), *tmp_path.glob("sites/*")]:
        events = EventAccumulator(str(path)).Reload()
        series = {tag: {item.step: item.value for item in events.Scalars(tag)} for tag in events.Tags()["scalars"]}
        assert reverted_rounds.isdisjoint(series.get("evaluation/auc", ()))
        if path.name == "study":
            assert (series["evaluation/auc"], series.get("estimate_count/auc", {})) == (model_values, model_counts)
    assert (tmp_path / "study").exists() == bool(kept)

    fields = dashboard_scores._summarize_scores(history, None, 50, study.state, scoreboard)
    counts = dict(fields["estimate_counts"])
    shown = {number: (table["auc"], counts.get(number, {}).get("auc", 0)) for number, table in fields["scores"]}
    assert shown == expected and dict(fields["reverted_by"]).keys() == reverted_rounds
    for number, (value, count) in expected.items():
        selected = dashboard_scores._score_round(history, number, study.state, scoreboard)["selected_score"]
        assert selected == (number, {"auc": value}, {"auc": count} if count else {})

    monkeypatch.setattr(dashboard_scores, "create_scoreboard", lambda _: scoreboard)
    peer = SimpleNamespace(history=history, runtime=SimpleNamespace(run_blocking=asyncio.to_thread))
    series, estimated_rounds = asyncio.run(dashboard_scores.compute_score_series(peer))
    assert (dict(series.get("auc", ())), estimated_rounds.get("auc", [])) == (kept_values, list(kept_counts))
