"""What curious members can compute when they pool their keys and every frame that they sent, received or relayed.

`Recording` also has the sites' secrets. `Coalition` uses them only to recognize a share, and to check its results.
"""

import collections
import contextlib
import dataclasses
import itertools

import msgspec
import nacl.exceptions
import numpy as np

from simulator.network import SimulatedConnection
from simulator.site import Site
from swarmledger.ledger.signing import Signer
from swarmledger.masking.secret_sharing import combine_shares
from swarmledger.masking.seeds import Keyring, Mask
from swarmledger.merge.ring.lanes import LANE_BYTES
from swarmledger.protocol.requests import REQUEST_DECODER, ChunkReply, RoundChunkRequest, SharesRequest
from swarmledger.round.secure.masks import apply_masks
from swarmledger.round.secure.update import MaskedUpdate, StagedSubmission, UpdatePublisher
from swarmledger.transfer.chunks import unpack_chunks
from swarmledger.transport.frames import Packet, PacketKind, decode_frame, decompress_packet
from swarmledger.transport.network import MAX_FRAME_BYTES

# Random vectors with this many more bits than there are vectors are dependent with a probability of 2^-40.
SPARE_BIT_COUNT = 40


@dataclasses.dataclass(eq=False)
class Upload:
    """One update at one scale. `codes` and `plain_chunks` map chunk indices to unmasked bytes."""

    site: Site
    round: int
    update_id: bytes
    codes: dict = dataclasses.field(default_factory=dict)
    plain_chunks: dict = dataclasses.field(default_factory=dict)

    def __repr__(self):
        return f"update {self.update_id.hex()[:6]} of {self.site.name} in round {self.round}"


class Recording:
    """Patches the simulation's own process. Create it before the first update."""

    def __init__(self, study):
        self.frames = []
        self.uploads = {}
        """By object ID."""
        self.sharings = collections.defaultdict(list)
        """By round: the site, its group and each group member's share vector."""
        self.keyrings = collections.defaultdict(dict)
        """By round and site: the keyrings that have received shares, as the keys of a dictionary."""
        unseal_shares = Keyring.unseal_shares
        send_frame, store_payloads = SimulatedConnection.send_frame, MaskedUpdate.store_payloads
        share_seeds, advance_upload = Keyring.share_seeds, UpdatePublisher.advance_upload
        codes = collections.defaultdict(dict)
        served_uploads = {}
        mask_chunks = StagedSubmission._measure_chunks
        plain_chunks = collections.defaultdict(dict)

        def record_frame(connection, header, payload=b""):
            self.frames.append(({connection.host.key, connection.remote_key}, header, bytes(payload)))
            send_frame(connection, header, payload)

        def record_plain_chunks(submission, masked, chunks, *arguments):
            if masked is not None:
                plain_chunks[masked].update({index: bytes(chunk) for index, chunk in chunks.items()})
            return mask_chunks(submission, masked, chunks, *arguments)

        def record_codes(masked, payloads):
            for index, payload in payloads.items():
                assert codes[masked].setdefault(index, bytes(payload)) == payload, f"chunk {index} has two payloads"
            store_payloads(masked, payloads)
            record_upload(masked)

        def record_serving(publisher):
            advance_upload(publisher)
            submission = publisher._submission
            if submission and publisher._is_served and submission.masked not in served_uploads:
                site = study.get_current_site()
                upload = Upload(site, site.peer.history.state.round + 1, submission.update_id)
                served_uploads[submission.masked] = publisher._object_id, upload
                record_upload(submission.masked)

        def record_upload(masked):
            if masked in served_uploads and codes[masked]:
                upload = self.uploads.setdefault(*served_uploads[masked])
                upload.plain_chunks.update(plain_chunks[masked])
                for index, data in codes[masked].items():
                    assert upload.codes.setdefault(index, data) == data, f"{upload} has two payloads under one mask"

        def record_shares(keyring, self_seed):
            vectors, site = share_seeds(keyring, self_seed), study.get_current_site()
            self.sharings[site.peer.history.state.round + 1].append((site, keyring.group, vectors))
            return vectors

        def record_keyring(keyring, sealed):
            self.keyrings[keyring._round, keyring._signer.key][keyring] = None
            return unseal_shares(keyring, sealed)

        SimulatedConnection.send_frame, MaskedUpdate.store_payloads = record_frame, record_codes
        StagedSubmission._measure_chunks, UpdatePublisher.advance_upload = record_plain_chunks, record_serving
        Keyring.share_seeds, Keyring.unseal_shares = record_shares, record_keyring


class Coalition:
    def __init__(self, study, recording, sites):
        self.chunks = collections.defaultdict(dict)
        """The masked chunks that it holds of each upload of another site."""
        self.relayed_count = 0
        self._study, self._recording, self._sites = study, recording, sites
        self._signers = [Signer(site.private_key, study.checker.state.study_id) for site in sites]
        self._plaintext = b"".join(dict.fromkeys(self._read_frames({site.key for site in sites})))
        self._masks = collections.defaultdict(list)
        """By round and site: the best guess at the masks of each of its uploads."""
        for round_number, sharings in recording.sharings.items():
            for site, group, vectors in sharings:
                if site not in sites:
                    self._masks[round_number, site].append(self._recover_masks(round_number, site, group, vectors))

    def find_exposed_uploads(self):
        """Return the uploads of which it holds a chunk's plain bytes or codes, or can remove a chunk's masks."""
        exposed = set()
        for upload in self._recording.uploads.values():
            samples = (data[64:96] for data in (*upload.codes.values(), *upload.plain_chunks.values()))
            if upload.site not in self._sites and any(
                len(set(item)) > 16 and item in self._plaintext for item in samples
            ):
                exposed.add(upload)
        for upload, chunks in self.chunks.items():
            for masks, (index, data) in itertools.product(self._masks[upload.round, upload.site], chunks.items()):
                payload = bytearray(data)
                apply_masks({index: payload}, masks, is_removal=True)
                if payload == upload.codes[index]:
                    exposed.add(upload)
        return exposed

    def find_computable_sums(self, round_count=1):
        """Return a basis of the sets of uploads whose masks cancel, with any signs and any known keystreams.

        A set can have uploads of `round_count` consecutive rounds, if their payloads have equal sizes.
        A combination that cancels modulo 2^48 also cancels in each lane's lowest bit, so elimination there finds all.
        """
        sums = set()
        windows = {
            (upload.round, tuple(sorted(chunks)), sum(map(len, chunks.values())))
            for upload, chunks in self.chunks.items()
        }
        for first_round, indices, byte_count in windows:
            uploads = [
                upload
                for upload, chunks in self.chunks.items()
                if 0 <= upload.round - first_round < round_count
                and chunks.keys() >= set(indices)
                and sum(len(chunks[index]) for index in indices) == byte_count
            ]
            guesses = (masks for upload in uploads for masks in self._masks[upload.round, upload.site])
            rows = []
            for seed in {mask.seed for masks in guesses for mask in masks}:
                keystreams = {index: bytearray(len(uploads[0].codes[index])) for index in indices}
                apply_masks(keystreams, [Mask(seed, True)])
                rows.append((extract_low_bits(keystreams, indices), frozenset()))
            for upload in uploads:
                mask_bits = extract_low_bits(self.chunks[upload], indices) ^ extract_low_bits(upload.codes, indices)
                rows.append((mask_bits, frozenset([upload])))
            if byte_count // LANE_BYTES >= len(rows) + SPARE_BIT_COUNT:
                sums.update(filter(None, find_dependencies(rows)))
        return sums

    def _read_frames(self, keys):
        """Yield everything that it can read, and collect `chunks`."""
        requests = {}
        for endpoints, header, payload in self._recording.frames:
            if endpoints.isdisjoint(keys):
                continue
            yield from (header, payload)
            packet = None
            with contextlib.suppress(msgspec.ValidationError):  # A Hello frame has another type.
                packet = decode_frame(header)
            if not isinstance(packet, Packet):
                continue
            packet = decompress_packet(packet, MAX_FRAME_BYTES)
            yield bytes(packet.body)
            if packet.kind is PacketKind.REQUEST:
                request = REQUEST_DECODER.decode(packet.body)
                requests[packet.call_id] = getattr(request, "request", request)
            elif packet.kind is PacketKind.REPLY:
                request = requests[packet.call_id]
                self.relayed_count += isinstance(request, SharesRequest) and not keys.issuperset(packet.destinations)
                yield from self._read_reply(request, packet.body, payload)

    def _read_reply(self, request, body, payload):
        upload = self._recording.uploads.get(getattr(request, "object_id", None))
        if upload is None or upload.site in self._sites:
            return
        if isinstance(request, RoundChunkRequest):
            chunks = unpack_chunks(msgspec.msgpack.decode(body, type=ChunkReply), payload)
            self.chunks[upload].update(zip(request.indices, (bytes(chunk.data) for chunk in chunks), strict=True))
            return
        for keyring in self._create_keyrings(upload.round):
            with contextlib.suppress(nacl.exceptions.CryptoError):
                ciphertext = keyring.unseal_shares(msgspec.msgpack.decode(body))
                yield b"".join(keyring.decrypt_shares(upload.site.key, request.object_id, ciphertext))

    def _recover_masks(self, round_number, site, group, vectors):
        """Derive its own pair seeds, and interpolate every other seed from all of the shares that it has read."""
        site_index, seeds = group.index(site.key), {}
        for seed_index, shares in enumerate(zip(*vectors, strict=True)):
            coordinates = (0 if index == site_index else index + 1 for index in range(len(group)))
            # The value at coordinate 0 is the seed after a zero byte.
            if known := {
                key: share for key, share in zip(coordinates, shares, strict=True) if share[1:] in self._plaintext
            }:
                seeds[seed_index] = combine_shares(known)
        for keyring in reversed(self._create_keyrings(round_number)):
            has_lost_key = keyring._masking_key is None and keyring._signer.key in keyring._public_masking_keys
            if (signer := keyring._signer).key in group and not has_lost_key:
                others = [key for key in group if key != signer.key]
                seeds[group.index(signer.key)] = keyring.list_pair_masks()[others.index(site.key)].seed
        return [Mask(seed, site_index <= index) for index, seed in seeds.items()]

    def _create_keyrings(self, round_number):
        """The sites' own keyrings, which have their masking and transport keys, come first."""
        recorded = [item for signer in self._signers for item in self._recording.keyrings[round_number, signer.key]]
        state = self._study.checker.states[round_number - 1]
        return recorded + [Keyring(signer, state, bytes) for signer in self._signers]


def extract_low_bits(payloads, indices):
    lanes = [np.frombuffer(payloads[index], "<u4", len(payloads[index]) // LANE_BYTES) for index in indices]
    return int.from_bytes(np.packbits(np.concatenate(lanes) & 1).tobytes())


def find_dependencies(rows):
    """Gaussian elimination over GF(2). Each row is its bits and a set of labels."""
    pivots = {}
    for bits, labels in rows:
        while pivot := pivots.get(bits.bit_length()):
            bits, labels = bits ^ pivot[0], labels ^ pivot[1]
        if bits:
            pivots[bits.bit_length()] = bits, labels
        else:
            yield labels
