"""What the dashboard's requests recompute."""

from swarmledger.api import dashboard_scores
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds


def test_selected_round_does_not_recompute_the_other_scores(monkeypatch):
    summarized_rounds = []

    def summarize_scores(*arguments, summarize=dashboard_scores._summarize_scores):
        summarized_rounds.append(arguments[-2].round)
        return summarize(*arguments)

    async def run_scenario(study):
        await wait_for_more_rounds(study, 4)
        peer, cache = study.sites[0].peer, dashboard_scores.ScoreCache()
        fields = await cache.get_fields(peer, None, 200, None)
        scores, estimate_counts = dict(fields["scores"]), dict(fields["estimate_counts"])
        assert len(scores) > 1
        for round_number, score in scores.items():
            selected_score = (await cache.get_fields(peer, None, 200, round_number))["selected_score"]
            assert selected_score == (round_number, score, estimate_counts.get(round_number, {}))
        assert (await cache.get_fields(peer, None, 200, 1000))["selected_score"] is None
        assert len(summarized_rounds) == 1
        await wait_for_more_rounds(study, 2)
        await cache.get_fields(peer, None, 200, 1)
        assert len(set(summarized_rounds)) == 2

    monkeypatch.setattr(dashboard_scores, "_summarize_scores", summarize_scores)
    assert_scenario_passes(run_scenario, 3)
