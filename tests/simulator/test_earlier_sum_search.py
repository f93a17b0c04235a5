"""The search for earlier sums does not read a long series of rounds again for every update."""

import collections

import pytest

from simulator import trainer
from simulator.reference import train_model
from swarmledger.ledger.governance import Revert, SetSettings
from swarmledger.peer import submission
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds
from tests.simulator.test_differences import approve_change
from tests.simulator.test_proposal_requests import propose_at_sites


def test_each_site_reads_the_rounds_that_froze_a_matrix_once(monkeypatch):
    read_counts, read_entry = collections.Counter(), submission.read_entry

    async def count_read(peer, round_number):
        read_counts[peer.key, round_number] += 1
        return await read_entry(peer, round_number)

    def train_update(self, base_round, _, base):
        """Round 1 changes nothing, so a model recurs. From round 12, the sites take turns in training the head."""
        if not base_round:
            return base, 100
        tensors = train_model(base, self._generator)
        has_head = base_round > 10 and self._peer.history.state.members.indices[self._site.key] == base_round % 3
        return tensors if has_head else tensors | {"head": base["head"]}, 100

    async def run_scenario(study):
        await wait_for_more_rounds(study, 20, 2000)
        # The other read is for the outcome of the site's update.
        assert [count for (_, number), count in read_counts.items() if number == 6] == [2, 2, 2]

    monkeypatch.setattr(submission, "read_entry", count_read)
    monkeypatch.setattr(trainer.Trainer, "_train_update", train_update)
    assert_scenario_passes(run_scenario, 3, secure_aggregation=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cache of summaries has no index by digest")
def test_trainer_of_a_withheld_matrix_does_not_search_the_plain_rounds_for_every_update(monkeypatch):
    visit_counts, list_comparable_rounds = collections.Counter(), submission.list_comparable_rounds

    async def count_visits(history, header, read_entry, load_summary):
        async def count_visit(round_number):
            visit_counts[round_number] += 1
            return await load_summary(round_number)

        return await list_comparable_rounds(history, header, read_entry, count_visit)

    def train_update(self, base_round, _, base):
        """Only the first site trains the head."""
        tensors = train_model(base, self._generator)
        has_head = self._peer.history.state.members.indices[self._site.key] == 0
        return tensors if has_head else tensors | {"head": base["head"]}, 100

    async def run_scenario(study):
        await wait_for_more_rounds(study, 5)
        # The search runs only if a model recurs.
        target = study.checker.entries[4]
        await approve_change(study, Revert(target.round, target.model_hash, target.manifest_hash))
        await wait_for_more_rounds(study, 2)
        await propose_at_sites(study, study.sites, SetSettings({"secure_aggregation": True}))
        await wait_for_more_rounds(study, 6)
        visit_counts.clear()
        await wait_for_more_rounds(study, 5)
        assert not visit_counts[3], f"the searches visited round 3 another {visit_counts[3]} times"

    monkeypatch.setattr(submission, "list_comparable_rounds", count_visits)
    monkeypatch.setattr(trainer.Trainer, "_train_update", train_update)
    assert_scenario_passes(run_scenario, 3)
