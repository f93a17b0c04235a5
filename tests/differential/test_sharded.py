"""Sharded trainers on CPU ranks and real peers: each equals its script alone, bit for bit, given the merged models."""

import contextlib
import itertools
import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from unittest import mock

import pytest

pytest.importorskip("lightning")
pytest.importorskip("transformers")
pytest.importorskip("torch", minversion="2.6")

import safetensors.torch
import tomlkit
import torch
import transformers
from torch import distributed
from torch.distributed.tensor import DTensor, Partial, distribute_tensor
from torch.distributed.tensor.placement_types import _StridedShard

from harness.polling import wait_until
from harness.processes import run_command
from swarmledger import Client
from swarmledger.client.task import Task
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch import SwarmCallback, load_model, save_model
from tests.differential import sharded_scripts
from tests.differential.sharded_scripts import LOCAL_TENSORS, ROUND_COUNT, STEPS_PER_ROUND, Network, Run, gather_weights
from tests.support.cluster import PeerProcess

pytestmark = pytest.mark.slow

TIMEOUT_SECONDS = 240
BFLOAT16 = {"compute_dtype": torch.bfloat16}
RESTART = {"restarts": True, "has_local_tensors": True}
CASES = {
    "two-ranks": (2, {"recomputes_activations": True}),
    "three-ranks-bfloat16": (3, BFLOAT16 | {"has_local_tensors": True}),
    "four-ranks-restart": (4, RESTART | {"is_stateless": True}),
    "hybrid": (4, {"mesh": {"replicate": 2, "shard": 2}, "has_local_tensors": True}),
    "tensor-parallel": (2, {"mesh": {"tensor": 2}}),
    "two-dimensions": (4, {"mesh": {"shard": 2, "tensor": 2}}),
    "lightning-bfloat16": (2, BFLOAT16 | {"framework": "lightning", "saves_shards": False}),
    "lightning-restart": (3, RESTART | {"framework": "lightning"}),
    "transformers-bfloat16": (2, BFLOAT16 | {"framework": "transformers"}),
    "transformers-restart": (3, RESTART | {"framework": "transformers"}),
}


@pytest.fixture(scope="module")
def workers():
    """One process for each rank, because DTensor caches a process's position in a mesh."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))) for _ in range(4)]


@pytest.fixture
def start_ranks(workers, tmp_path):
    paths = (tmp_path / f"store-{index}" for index in itertools.count())

    def start(rank_count, function, *arguments):
        """Return a function that waits for the results of all ranks."""
        arguments = rank_count, next(paths), *arguments
        futures = [
            workers[rank].submit(sharded_scripts.run_rank, function, rank, *arguments) for rank in range(rank_count)
        ]
        return lambda: [future.result(TIMEOUT_SECONDS) for future in futures]

    return start


@pytest.fixture
def found_study(create_cluster, tmp_path):
    def found(site_count, local_tensors=(), module=None, **changes):
        cluster = create_cluster(0, start=False)
        save_model(module or Network(), cluster.model_path, local_tensors)
        settings = {"name": "study", "round_interval_seconds": 3600, "close_early": True, "compression": "lossless"}
        settings |= {"max_rounds": ROUND_COUNT, "max_steps_per_round": STEPS_PER_ROUND, "min_updates": site_count}
        cluster.study_path.write_text(tomlkit.dumps(settings | changes))
        paths = cluster.create_loopback_sites(cluster.directory, site_count, cluster.ports.reserve(2 * site_count))
        cluster.peers = [PeerProcess(path) for path in paths]
        cluster.start()
        return cluster

    return found


def read_model(site_directory, round_number):
    weights = Client(site_directory).get_model(round_number).weights
    return {name.removeprefix("network."): torch.from_numpy(array) for name, array in weights.items()}


def assert_equal(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def select_tensors(weights, names):
    return {name: weights[name] for name in names}


def submit_scaled_model(task):
    task.submit({name: array * array.dtype.type(1.125) for name, array in task.weights.items()}, 16)


def assert_is_mean(merged, update, base):
    """The other update is that of `submit_scaled_model`."""
    means = {name: ((update[name].double() + (value * 1.125).double()) / 2).float() for name, value in base.items()}
    assert_equal(select_tensors(merged, base), means)


@pytest.mark.parametrize("case_name", CASES)
def test_sharded_script_trains_as_it_does_alone(start_ranks, found_study, tmp_path, case_name):
    rank_count, case = CASES[case_name]
    local_tensors = LOCAL_TENSORS if case.get("has_local_tensors") else ()
    module = torch.nn.ModuleDict({"network": Network()}) if case.get("framework") == "lightning" else None
    cluster = found_study(2, local_tensors, module)
    client = Client(cluster[1].path)

    def submit_updates():
        for task in client.iter_tasks():
            submit_scaled_model(task)

    with ThreadPoolExecutor(1) as executor, client:
        executor.submit(submit_updates)
        runs = start_ranks(rank_count, sharded_scripts.run_script, Run(case, tmp_path / "study", cluster[0].path))()
    models = [read_model(cluster[0].path, round_number) for round_number in range(ROUND_COUNT + 1)]
    alone_runs = start_ranks(rank_count, sharded_scripts.run_script, Run(case, tmp_path / "alone", None, models))()
    for run, alone_run in zip(runs, alone_runs, strict=True):
        assert run.is_restarted == case.get("restarts", False)
        assert_equal(run.trained_weights, alone_run.trained_weights)
        assert_equal(run.final_weights, alone_run.final_weights)
        assert_equal([select_tensors(weights, models[0]) for weights in run.hook_weights.values()], models[1:])
    updates = runs[0].trained_weights[STEPS_PER_ROUND - 1 :: STEPS_PER_ROUND]
    for base, update, merged in zip(models, updates, models[1:], strict=False):
        assert_is_mean(merged, update, base)


@pytest.mark.skipif(not hasattr(transformers, "distributed"), reason="Transformers 4 has no DistributedConfig")
def test_model_that_transformers_shards_at_its_load_trains_as_it_does_alone(start_ranks, found_study, tmp_path):
    site_directory = found_study(1, module=sharded_scripts.create_language_model(tmp_path / "base"))[0].path
    for directory in (site_directory, None):
        weights = start_ranks(2, sharded_scripts.train_pretrained_model, tmp_path / "base", tmp_path, directory)()
        assert_equal(weights, [read_model(site_directory, ROUND_COUNT)] * 2)
    assert not weights[0]["lm_head.weight"].equal(read_model(site_directory, 0)["lm_head.weight"])


def train_one_round(network, callback, optimizer):
    for _ in range(STEPS_PER_ROUND):
        optimizer.zero_grad()
        network()["loss"].backward()
        optimizer.step()
        callback.on_batch_end()


def start_callback(site_directory, case, **options):
    network = sharded_scripts.shard_network(Network(), case)
    optimizer = sharded_scripts.create_optimizer(network, case)
    callback = SwarmCallback(network, site_directory, sample_count=16, optimizer=optimizer, **options)
    callback.on_train_begin()
    return network, callback, optimizer


def train_through_revert(site_directory):
    """Return the weights after each round. Only the last rank's shard of the backbone ever changes."""
    network, callback, optimizer = start_callback(site_directory, {}, local_tensors=LOCAL_TENSORS)
    weights = {0: gather_weights(network)}
    while not callback.should_stop:
        if callback.round == 2 and distributed.get_rank() == 2:
            network.backbone.weight.to_local().add_(1)
        if callback.round == 3 and distributed.get_rank() == 0:
            run_command("study", "revert", site_directory, "--round", 1)
        train_one_round(network, callback, optimizer)
        weights[callback.model_round] = gather_weights(network)
    callback.on_train_end()
    return weights


def load_and_save_model(path, local_tensors, genesis_path):
    network = sharded_scripts.shard_network(Network(head_seed=1), {})
    load_model(network, path, local_tensors, genesis_path=genesis_path)
    save_model(network, path.with_suffix(".copy"), local_tensors)
    return gather_weights(network)


def test_revert_restores_sharded_local_tensors_that_other_rank_counts_load(start_ranks, found_study, tmp_path):
    site_directory = found_study(1, LOCAL_TENSORS, max_rounds=4)[0].path
    weights = start_ranks(3, train_through_revert, site_directory)()[0]
    client = Client(site_directory)
    (revert_round,) = [number for number in weights if client.get_entry(number)["changes"] and number > 1]
    assert not weights[2]["backbone.weight"].equal(weights[1]["backbone.weight"])
    assert not weights[2]["head.weight"].equal(weights[1]["head.weight"])
    assert_equal(weights[revert_round], weights[1])
    safetensors.torch.save_file(read_model(site_directory, 2), tmp_path / "round-2")
    arguments = tmp_path / "round-2", LOCAL_TENSORS, site_directory / "genesis.json"
    assert_equal(start_ranks(2, load_and_save_model, *arguments)(), [weights[2]] * 2)
    load_model(network := Network(), *arguments[:2], genesis_path=arguments[2])
    save_model(network, tmp_path / "unsharded", LOCAL_TENSORS)
    assert (tmp_path / "round-2.copy").read_bytes() == (tmp_path / "unsharded").read_bytes()


def train_with_faulty_shard(site_directory):
    """The last rank's shard first becomes non-finite, and then changes outside a step."""
    network, callback, optimizer = start_callback(site_directory, {}, proximal_mu=0.1)
    initial_weights, is_last_rank = gather_weights(network), distributed.get_rank() == 1
    shard = network.block[2].bias.detach().to_local()
    callback.on_batch_end()
    callback.on_batch_begin()
    shard[-1] = torch.nan if is_last_rank else 0
    callback.on_batch_end()
    assert callback.round == 1
    assert_equal(gather_weights(network), initial_weights)
    train_one_round(network, callback, optimizer)
    callback.on_batch_end()
    network.block[2].bias.detach().to_local().add_(is_last_rank)
    with pytest.raises(SwarmLedgerError, match=r"'?block\.2\.bias'? have changed outside a training step"):
        callback.on_train_end()
    callback.close()


def test_fault_in_one_shard_reaches_all_ranks_and_no_update(start_ranks, found_study):
    client = Client(site_directory := found_study(1)[0].path)
    start_ranks(2, train_with_faulty_shard, site_directory)()
    assert client.get_status()["committed_round"] == 1 and client.get_outcome(2) is None


def train_with_lost_update(site_directory):
    """Return the weights of the update, and those of the merged model."""
    network, callback, optimizer = start_callback(site_directory, {})
    updates = []
    optimizer.register_step_post_hook(lambda *arguments: updates.append(gather_weights(network)))
    train_one_round(network, callback, optimizer)
    callback.on_train_end()
    return updates[-1], gather_weights(network)


def test_ranks_send_their_shards_again_after_the_peer_has_lost_them(start_ranks, found_study):
    cluster = found_study(2, max_rounds=1)
    get_results = start_ranks(3, train_with_lost_update, cluster[0].path)
    wait_until(lambda: Client(cluster[0].path).get_outcome(1), "the update", TIMEOUT_SECONDS)
    cluster[0].kill()
    cluster[0].start()
    task = next(Client(cluster[1].path).iter_tasks())
    submit_scaled_model(task)
    update, merged = get_results()[0]
    assert_is_mean(merged, update, read_model(cluster[1].path, 0))


def list_untrained_tensors(site_directory):
    """Only the first rank's shard of `gate.bias` has elements, and only the last one's of `head.bias` a gradient."""
    with mock.patch.object(Task, "submit", autospec=True, side_effect=Task.submit) as submit:
        network, callback, optimizer = start_callback(site_directory, {}, dry_run=True, sync_frequency=1)
        network()["loss"].backward()
        network.gate.bias.grad.zero_()
        network.head.bias.grad.to_local().fill_(distributed.get_rank())
        optimizer.step()
        callback.on_batch_end()
    return [call.kwargs["untrained_tensors"] for call in submit.call_args_list]


def test_tensor_is_untrained_only_if_no_shard_has_a_gradient(start_ranks, found_study):
    site_directory = found_study(3, secure_aggregation=True)[0].path
    assert start_ranks(2, list_untrained_tensors, site_directory)() == [[["gate.bias"]], []]


def start_unsupported_modules(site_directory):
    network = sharded_scripts.shard_network(Network(), {})
    mesh = network.head.weight.device_mesh
    network.register_buffer("total", DTensor.from_local(torch.ones(2), mesh, [Partial()]))
    with pytest.raises(SwarmLedgerError, match="'total' has the placements"):
        SwarmCallback(network, site_directory, sample_count=1).on_train_begin()
    network.total = distribute_tensor(torch.arange(8.0), mesh, [_StridedShard(0, split_factor=2)])
    with pytest.raises(SwarmLedgerError, match=r"'total'.* are not disjoint slices"):
        SwarmCallback(network, site_directory, sample_count=1).on_train_begin()
    del network.total
    with pytest.raises(SwarmLedgerError, match="pipeline parallelism is not supported"):
        SwarmCallback(network.head if distributed.get_rank() else network, sample_count=1).on_train_begin()
    network = Network()
    network.head = torch.nn.Linear(11, 4)
    with pytest.raises(SwarmLedgerError, match=r"'head\.\w+' is \[2.*in the file, but \[4"):
        SwarmCallback(sharded_scripts.shard_network(network, {}), site_directory, sample_count=1).on_train_begin()
    network = Network()
    network.backbone.weight.data[-1, -1] += 1
    callback = SwarmCallback(network, site_directory, sample_count=1, local_tensors="backbone.*")
    sharded_scripts.shard_network(network, {})
    with pytest.raises(SwarmLedgerError, match=r"frozen local tensor 'backbone\.weight' has other values"):
        callback.on_train_begin()


def test_unsupported_or_differing_module_is_refused_on_all_ranks(start_ranks, found_study):
    start_ranks(2, start_unsupported_modules, found_study(1, "backbone.*")[0].path)()
