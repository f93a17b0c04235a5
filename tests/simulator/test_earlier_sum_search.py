"""The search for earlier sums does not read a long series of rounds again for every update."""

import collections

from simulator import trainer
from simulator.reference import train_model
from swarmledger.peer import submission
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds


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
