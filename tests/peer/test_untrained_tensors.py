"""A tensor that an update declares as untrained keeps the base model's values, so it hides no other site's step."""

import functools
import json
import random

import numpy as np
import pytest
import safetensors.numpy

from harness.reference_ring import reproduce_model
from harness.withholding import WithholdingLimits, list_withholding_errors
from swarmledger import Client
from swarmledger.client.http import HttpStatusError
from swarmledger.errors import RequestError
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, SchemaError, TensorSpec
from swarmledger.merge.untrained import declare_untrained_tensors, parse_untrained_tensors
from tests.peer.test_contributions import SETTINGS, load_model
from tests.peer.test_repeated_matrices import BASE, create_steps, create_updates
from tests.support.cluster import wait_until


def put_update(peer, update, declaration):
    body = safetensors.numpy.save(update, {"untrained_tensors": declaration})
    return peer.put_update(1, body, base_model_hash=peer.get_entry(0)["model_hash"], sample_count=100)


@pytest.mark.parametrize(
    ("is_secure", "untrained_count", "is_withheld"), [(True, 3, True), (True, 1, False), (False, 3, False)]
)
def test_l2_penalty_of_adam_hides_no_step(create_cluster, is_secure, untrained_count, is_withheld):
    cluster = create_cluster(4, weights=BASE, secure_aggregation=is_secure, **SETTINGS)
    updates = create_updates(create_steps(4, 1))
    decayed = {"weight": BASE["weight"] - np.float32(1e-3) * np.sign(BASE["weight"])}
    with Client(cluster[0].path) as client:
        task = next(tasks := client.iter_tasks())
        for names, message in ((["other"], "'other', which the model does not have"), ("weight", "collection")):
            with pytest.raises(RequestError, match=message):
                task.submit(updates[0], 100, untrained_tensors=names)
        task.submit(updates[0] | decayed, 100, untrained_tensors=["weight"])
        cluster[1].wait_for_state("ready")
        with pytest.raises(HttpStatusError, match="JSON array of tensor names"):
            put_update(cluster[1], updates[1], "weight")
        for index in range(1, 4):
            changes = decayed if index < untrained_count else {}
            wait_until(functools.partial(put_update, cluster[index], updates[index] | changes, json.dumps([*changes])))
        cluster.wait_for_round(1)
        tasks.close()
    for update in updates[:untrained_count]:
        update["weight"] = BASE["weight"]
    entry = cluster[0].get_entry(1)
    withheld = entry.get("ring_scale", {}).get("withheld_tensors")
    assert withheld == ({"weight": "too_few_sites"} if is_withheld else None)
    assert not list(list_withholding_errors(entry, BASE, updates, WithholdingLimits(3, 1000)))
    np.testing.assert_equal(load_model(cluster[0], 1), reproduce_model(entry, BASE, updates))


def test_declaration_survives_a_round_trip_and_a_damaged_one_raises_only_schema_errors():
    names = ["untrained_tensors", 'a "quoted", \\ name', "größe", *map(str, range(5))]
    layout, generator = ModelLayout(TensorSpec(name, "F32", (2,)) for name in names), random.Random(0)
    for _ in range(500):
        declared = frozenset(generator.sample(names, generator.randint(0, len(names))))
        header = bytearray(declare_untrained_tensors(layout, declared))
        layout.map_header(bytes(header[HEADER_PREFIX_BYTES:]))
        assert parse_untrained_tensors(layout, bytes(header)) == declared
        header[generator.randrange(HEADER_PREFIX_BYTES, 120)] = generator.randrange(256)
        try:
            assert parse_untrained_tensors(layout, bytes(header)) <= set(names)
        except SchemaError as error:
            assert "untrained_tensors" in str(error)
