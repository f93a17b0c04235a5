import itertools
import secrets

import nacl.exceptions
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from swarmledger.masking.secret_sharing import PRIME, combine_shares, split_secret
from swarmledger.masking.seeds import Keyring, write_keystream
from tests.ledger.builders import Study


def create_keyrings(study):
    return [Keyring(signer, study.state, secrets.token_bytes) for signer in study.signers[: len(study.state.members)]]


def add_masks(masks):
    """The seeds stand in for their keystreams."""
    return sum(int.from_bytes(mask.seed) * (1 if mask.is_added else -1) for mask in masks)


@pytest.mark.parametrize("secret", [bytes(32), b"\xff" * 32, secrets.token_bytes(32)], ids=["min", "max", "random"])
def test_threshold_shares_recover_the_secret_and_fewer_do_not(secret):
    assert all(pow(base, PRIME - 1, PRIME) == 1 for base in (2, 3, 5, 7))
    shares = dict(enumerate(split_secret(secret, 3, 5, secrets.token_bytes)))
    assert combine_shares({0: shares.pop(0)}) == secret
    for count in range(1, 6):
        for subset in itertools.combinations(shares.items(), count):
            assert (combine_shares(dict(subset)) == secret) == (count >= 3)


def test_keystream_of_a_chunk_starts_at_its_own_counter():
    seed, output = secrets.token_bytes(32), bytearray(48)
    write_keystream(seed, 7, bytes(32), output)
    counters = b"".join((7).to_bytes(12) + counter.to_bytes(4) for counter in (2, 3))
    assert output[:32] == Cipher(algorithms.AES256(seed), modes.ECB()).encryptor().update(counters)


@pytest.mark.parametrize("holder_indices", [range(7), [3, 4, 5, 6], [0, 2, 5, 6]])
def test_release_removes_exactly_the_masks_of_the_listed_sum(holder_indices):
    study = Study(7)
    keyrings, keys, listed_indices = create_keyrings(study), study.keys, [0, 1, 2, 4]
    listed_keys, applied_total, recovered = [keys[index] for index in listed_indices], 0, []
    for index in listed_indices:
        self_seed, site = secrets.token_bytes(32), keys[index]
        applied_total += int.from_bytes(self_seed) + add_masks(keyrings[index].list_pair_masks())
        vectors, releases = keyrings[index].share_seeds(self_seed), {}
        for holder in holder_indices:
            ciphertext = keyrings[index].encrypt_shares(keys[holder], b"id", vectors[holder])
            shares = keyrings[holder].decrypt_shares(site, b"id", ciphertext)
            releases[keys[holder]] = keyrings[holder].select_release(listed_keys, site, shares)
        assert keyrings[6].can_recover(site, releases)
        assert not keyrings[6].can_recover(site, [keys[3], keys[5], keys[6]])
        recovered += keyrings[6].recover_masks(listed_keys, site, releases)
    assert add_masks(recovered) == applied_total
    # Four self seeds, and four sites' pair seeds with three others: no pair seed of two listed sites.
    assert len({mask.seed for mask in recovered}) == len(recovered) == 4 + 4 * 3


def test_shares_open_only_for_their_holder_round_and_update():
    study = Study(3)
    (site, holder, relay), site_key = create_keyrings(study), study.keys[0]
    shares = site.share_seeds(secrets.token_bytes(32))[1]
    ciphertext = site.encrypt_shares(study.keys[1], b"id", shares)
    assert holder.decrypt_shares(site_key, b"id", ciphertext) == shares
    study.commit_entry(study.create_entry())
    for keyring, object_id in ((relay, b"id"), (holder, b"other"), (create_keyrings(study)[1], b"id")):
        with pytest.raises(nacl.exceptions.CryptoError):
            keyring.decrypt_shares(site_key, object_id, ciphertext)


def test_pair_seeds_differ_between_pairs_rounds_and_studies():
    study, seeds = Study(4), set()
    for other in (study, study, Study(4, name="other")):
        seeds |= {mask.seed for keyring in create_keyrings(other) for mask in keyring.list_pair_masks()}
        other.commit_entry(other.create_entry())
    assert len(seeds) == 3 * 6
