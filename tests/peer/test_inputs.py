from types import SimpleNamespace

from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.transfer.scheduler import Priority


def test_chunks_are_assigned_again_only_if_they_or_their_order_change():
    assignments = []
    services = SimpleNamespace(
        workspace=SimpleNamespace(input_scratch=None),
        scheduler=SimpleNamespace(assign_chunks=lambda transfer, sources: assignments.append(list(sources))),
        client=None,
        kernel_health=None,
        context=SimpleNamespace(runtime=None),
    )
    inputs = Inputs(b"base", services)
    # Chunk 5 is an input backup, and then inherited.
    for indices in [0, 10, 5], [0, 10, 5], [0, 5, 10]:
        fetch_spec = FetchSpec(Priority.UPDATES, inputs.get_chunks(b"update"), dict.fromkeys(indices, b"site"), 1000)
        inputs.set_fetch_specs({b"update": fetch_spec})
    assert assignments == [[0, 10, 5], [0, 5, 10]]
