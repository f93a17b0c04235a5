"""Known leaks of one site's update or statistics. Each test states the right behavior."""

import secrets

import numpy as np
import pytest
import safetensors.numpy
from nacl.public import PrivateKey

from harness import HarnessError
from swarmledger.errors import RequestError
from swarmledger.ledger.signing import Signer
from swarmledger.ledger.statistics import add_payloads, create_layout, encode_arrays
from swarmledger.masking.seeds import Keyring
from swarmledger.masking.statistics import mask_payload
from tests.cli.test_withdrawal import merge_updates
from tests.client.conftest import found_study  # noqa: F401
from tests.consortium.conftest import create_consortium  # noqa: F401
from tests.consortium.test_previous_release import old_command  # noqa: F401
from tests.faults.test_statistics import submit_concurrently
from tests.ledger.builders import Study, hash_text
from tests.ledger.test_statistic_dither import add_dithered_values
from tests.ledger.test_statistics import create_counts, create_operations, get_statistic
from tests.peer.test_contributions import SETTINGS
from tests.peer.test_repeated_matrices import BASE, create_steps
from tests.peer.test_sum_combinations import submit_steps
from tests.support.cluster import run_command


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only sums with one base model are compared")
def test_two_consecutive_sums_do_not_reveal_the_step_of_an_absent_site(create_cluster):
    cluster, steps = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS), create_steps(4, 1)
    difference = submit_steps(cluster, steps)["weight"] - submit_steps(cluster, create_steps(3, 1))["weight"]
    assert np.linalg.norm(difference - steps[3]["weight"]) > 0.5 * np.linalg.norm(steps[3]["weight"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no entry precedes round 1 to record short-lived keys")
def test_identity_key_does_not_reproduce_the_pair_masks_of_round_1():
    study = Study(3, secure_aggregation=True)
    keyring = Keyring(study.signers[0], study.state, secrets.token_bytes, PrivateKey.generate())
    recovered = Keyring(study.signers[0], study.state, secrets.token_bytes)
    assert not set(recovered.list_pair_masks()) & set(keyring.list_pair_masks())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the masks depend only on the identity keys")
def test_identity_key_and_ledger_do_not_reveal_the_statistics_of_a_site():
    study, arrays = Study(3), create_counts(450, 65, 7)
    declaration, addition = create_operations(study, 0, arrays)
    study.commit_operation([0], declaration)
    payload, study_id = encode_arrays(create_layout(arrays), arrays, 3), study.state.study_id
    masks = mask_payload(Signer(hash_text("key 0"), study_id), study_id, get_statistic(study), bytes(len(payload)))
    assert add_payloads(addition.payload, [-int.from_bytes(masks)]) != payload


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an accurate total has the digits that the others lack")
def test_total_of_float32_values_does_not_reveal_a_small_value():
    values = np.float32([3.1e8, 2.7e8, 12.345]).tolist()
    assert add_dithered_values(values)[1] % 32 != pytest.approx(values[2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the default of min_updates stops growing at 3")
def test_default_secure_sum_of_a_large_study_hides_a_site_from_two_others():
    assert Study(20, secure_aggregation=True).state.contribution_rule.min_group_updates > 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a plain update_hash has no key")
def test_update_hashes_do_not_link_two_plain_studies(create_consortium):  # noqa: F811
    consortium = create_consortium(1)
    studies = [consortium.create_study(name, **SETTINGS) for name in ("first", "second")]
    first, second = (study[0].get_entry(merge_updates(study, study.peers))["updates"][0] for study in studies)
    assert first["update_hash"] != second["update_hash"] and first["distance"] != second["distance"]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="any two sums are multiples of each other")
def test_total_of_a_renamed_and_rescaled_array_is_refused(create_cluster):
    cluster = create_cluster(4, start_paused=True)
    names = [peer.name for peer in cluster[:3]]
    submit_concurrently(cluster[:3], "first", [{"grams": 81234567}] * 3, members=names)
    with pytest.raises(RequestError, match="combination"):
        submit_concurrently(cluster.peers, "second", [{"kilograms": 81234.567}] * 4)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the ledger compares only two totals at a time")
def test_third_total_is_refused_if_its_contributors_run_the_previous_release(create_cluster, old_command):  # noqa: F811
    """The three totals give the values of site 2, which runs this release and is no contributor to the last."""
    cluster = create_cluster(5, start=False, founder_command=old_command, start_paused=True)
    for peer in (others := [*cluster[:2], *cluster[3:]]):
        peer.command = old_command
    cluster.start()
    for name, peers in (("first", cluster[:3]), ("second", cluster[2:])):
        submit_concurrently(peers, name, [{"counts": 1}] * 3, members=[peer.name for peer in peers])
    with pytest.raises(RequestError, match="combination"):
        submit_concurrently(others, "third", [{"counts": 1}] * 4, members=[peer.name for peer in others])


def test_publication_needs_the_publishers_own_list_of_local_tensors(found_study, tmp_path):  # noqa: F811
    torch = pytest.importorskip("torch")
    from swarmledger.torch import save_model

    module = torch.nn.ModuleDict({"body": torch.nn.Linear(4, 4), "head": torch.nn.Linear(4, 2)})
    save_model(module, tmp_path / "initial.safetensors", "head.*")
    peer = found_study(tmp_path / "initial.safetensors")[0]
    peer.wait_for_state("ready")
    # This site's trainer would also keep body.bias local.
    weights = {name: tensor.numpy() + 1 for name, tensor in module.state_dict().items()}
    safetensors.numpy.save_file(weights, tmp_path / "local.safetensors")
    with pytest.raises(HarnessError, match="which tensors stay"):
        run_command("model", "publish", peer.path, tmp_path / "local.safetensors", "--name", "baseline")
