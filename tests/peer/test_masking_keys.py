"""Masking keys are replaced by each entry and then erased, so a stolen identity key reveals no past upload."""

import random
import secrets

import nacl.exceptions
import pytest
from msgspec.structs import replace
from nacl.public import PrivateKey

from swarmledger.client.http import HttpStatusError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.masking_keys import MaskingKeyOffer, select_masking_keys
from swarmledger.masking.seeds import Keyring
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.masking_keys import MASKING_KEYS_NAME, MaskingKeyFile
from tests.ledger.builders import Study
from tests.peer.test_contributions import SETTINGS, WEIGHTS, list_reasons, run_round
from tests.protocol.test_masking import add_masks
from tests.support.cluster import wait_until


def read_private_keys(peer):
    return MaskingKeyFile(LocalDisk(peer.data_path)).private_keys


def test_identity_key_does_not_reproduce_past_pair_masks():
    study, private_keys = Study(3, secure_aggregation=True), [PrivateKey.generate() for _ in range(3)]
    offers = {study.signers[i].key: MaskingKeyOffer(b"", bytes(private_keys[i].public_key)) for i in range(3)}
    study.commit_entry(replace(study.create_entry(), masking_keys=select_masking_keys({}, offers, study.state.members)))
    keyrings = [Keyring(study.signers[i], study.state, secrets.token_bytes, private_keys[i]) for i in range(3)]
    masks = [mask for keyring in keyrings for mask in keyring.list_pair_masks()]
    assert add_masks(masks) == 0
    sealed = keyrings[0].seal_shares(keyrings[1].transport_key, b"shares")
    assert keyrings[1].unseal_shares(sealed) == b"shares"
    for signer in study.signers[:3]:
        recovered = Keyring(signer, study.state, secrets.token_bytes)
        assert not set(recovered.list_pair_masks()) & set(masks)
        with pytest.raises(nacl.exceptions.CryptoError):
            recovered.unseal_shares(sealed)


def test_outdated_offer_is_ignored_and_a_voter_refuses_malformed_keys():
    study, (old_key, new_key) = Study(3, secure_aggregation=True), (bytes([number] * 32) for number in (1, 2))
    members = study.state.members
    offers = {members.keys[0]: MaskingKeyOffer(b"", old_key), members.keys[1]: MaskingKeyOffer(old_key, new_key)}
    recorded_keys = {members.keys[0]: new_key, members.keys[1]: old_key}
    assert select_masking_keys(recorded_keys, offers, members) == (new_key, new_key, b"")
    for masking_keys in ((new_key,) * 2, (new_key, b"", b"short")):
        with pytest.raises(LedgerError, match="masking_keys must have"):
            study.commit_entry(replace(study.create_entry(), masking_keys=masking_keys))


def test_file_keeps_the_two_newest_keys_after_any_initial_content(tmp_path):
    generator, disk = random.Random(0), LocalDisk(tmp_path)
    for size in (0, 1, 33, 40, 66, 66, 66, 100):
        (tmp_path / MASKING_KEYS_NAME).write_bytes((b"\xfd" + generator.randbytes(size))[:size])
        keys = [*MaskingKeyFile(disk).private_keys]
        for _ in range(4):
            keys.append(generator.randbytes(32))
            MaskingKeyFile(disk).add_key(keys[-1])
            assert MaskingKeyFile(disk).private_keys == tuple(keys[-2:])
        (file := MaskingKeyFile(disk)).erase_keys()
        file.add_key(keys[0])
        MaskingKeyFile(disk).add_key(keys[1])
        assert MaskingKeyFile(disk).private_keys == tuple(keys[:2])


def test_keys_are_erased_after_their_round_and_after_the_finish(create_cluster):
    cluster = create_cluster(3, weights=WEIGHTS, secure_aggregation=True, max_rounds=3, **SETTINGS)
    first_keys = [wait_until(lambda peer=peer: read_private_keys(peer))[0] for peer in cluster]
    assert len(run_round(cluster, cluster.peers)[0]["updates"]) == 3
    wait_until(lambda: all(len(read_private_keys(peer)) == 2 for peer in cluster), "the second keys")
    cluster[0].kill()
    cluster[0].start()
    cluster.wait_for_round(1)
    assert len(run_round(cluster, cluster.peers)[0]["updates"]) == 3
    for peer, key in zip(cluster, first_keys, strict=True):
        wait_until(lambda peer=peer, key=key: key not in (peer.data_path / MASKING_KEYS_NAME).read_bytes(), "erasure")
    assert len(run_round(cluster, cluster.peers)[0]["updates"]) == 3
    wait_until(lambda: not any(map(read_private_keys, cluster)), "the erasure of the last keys")


@pytest.mark.parametrize("site_count", [3, 4])
def test_site_that_lost_its_key_misses_one_round(create_cluster, site_count):
    cluster = create_cluster(site_count, weights=WEIGHTS, secure_aggregation=True, **SETTINGS)
    wait_until(lambda: all(map(read_private_keys, cluster)), "the first keys")
    run_round(cluster, cluster.peers)
    cluster[0].stop()
    (cluster[0].data_path / MASKING_KEYS_NAME).unlink()
    cluster[0].start()
    if site_count == 4:
        cluster[0].wait_for_state("ready")
        with pytest.raises(HttpStatusError, match="lost its masking key"):
            cluster[0].put_update(2, b"", base_model_hash=cluster[0].get_entry(1)["model_hash"], sample_count=1)
        assert list_reasons(run_round(cluster, cluster[1:])[0]) == ["catching_up"]
    cluster.wait_for_round(2)
    assert len(run_round(cluster, cluster.peers)[0]["updates"]) == site_count
