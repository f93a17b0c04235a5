"""Moves shares of seeds between the members of a group: from the sites to the holders, and on to the owners.

A holder releases them only for the list that the ledger has decided, which it reads anew for every request, so no
restart or rollback can make it release another.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Iterable, Mapping

import nacl.exceptions

from swarmledger import tuning
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import MaskedList
from swarmledger.ledger.signing import Key
from swarmledger.masking.seeds import Keyring, Mask, ShareVector
from swarmledger.merge.ring.lanes import MAX_GROUP_SIZE
from swarmledger.protocol.requests import ReleaseRequest, SharesRequest
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job, Signal, run_until_first
from swarmledger.transfer.client import DataClient
from swarmledger.transport.rpc import RpcError

Release = dict[Key, list[bytes]]
"""One holder's released shares of each listed site."""


@functools.lru_cache(maxsize=4 * MAX_GROUP_SIZE)
def compute_masked_id(update_id: bytes, scale: bytes) -> bytes:
    """Return the object ID of an update's masked chunks and shares. Each scale has its own self seed."""
    return hash_value((update_id, scale))[: len(update_id)]


class SeedExchange:
    """One round's shares at one member. `get_decided_list` returns the list only once its decision is committed."""

    def __init__(
        self,
        key: Key,
        round_number: int,
        keyring: Keyring,
        get_decided_list: Callable[[], MaskedList | None],
        client: DataClient,
        context: TaskContext,
    ) -> None:
        self.held: dict[bytes, ShareVector] = {}
        """This member's shares, by the ID of the masked update."""
        self._key = key
        self._round_number = round_number
        self._keyring = keyring
        self._get_decided_list = get_decided_list
        self._client = client
        self._create_job = context.create_job
        self._own_shares: dict[bytes, list[ShareVector]] = {}
        self._release: Release = {}
        self._jobs: dict[bytes, Job] = {}
        self._changed = Signal()

    def share_seeds(self, object_id: bytes, self_seed: bytes) -> None:
        self._own_shares[object_id] = vectors = self._keyring.share_seeds(self_seed)
        self.held[object_id] = vectors[self._keyring.group.index(self._key)]

    def export_shares(self, object_ids: Iterable[bytes]) -> dict[bytes, bytes]:
        """Encrypt held shares for this member itself, so that a copy of its data directory reveals no seed."""
        return {item: self._keyring.encrypt_shares(self._key, item, self.held[item]) for item in object_ids}

    def import_shares(self, ciphertexts: Mapping[bytes, bytes]) -> None:
        for object_id, ciphertext in ciphertexts.items():
            with contextlib.suppress(nacl.exceptions.CryptoError):
                self.held[object_id] = self._keyring.decrypt_shares(self._key, object_id, ciphertext)

    def fetch_shares(self, sites: Mapping[bytes, Key]) -> None:
        """Fetch this member's missing shares of the masked updates in `sites`, and of no others. Call at each step."""
        for object_id in [object_id for object_id in self._jobs if object_id not in sites]:
            self._jobs.pop(object_id).cancel()
        for object_id, site in sites.items():
            if object_id not in self.held and site != self._key:
                job = self._jobs.get(object_id) or self._jobs.setdefault(object_id, self._create_job())
                if job.is_idle:
                    job.start(self._fetch_vector(object_id, site))
        self._changed.notify()

    async def serve_shares(self, holder: Key, request: SharesRequest, timeout_seconds: float) -> bytes:
        if holder not in self._keyring.group or holder == self._key:
            raise RpcError("shares are only for the other members of the site's group")
        if not await self._changed.wait_until(lambda: request.object_id in self._own_shares, timeout_seconds):
            raise RpcError(f"the object {request.object_id.hex()} is no masked update of this site")
        shares = self._own_shares[request.object_id][self._keyring.group.index(holder)]
        ciphertext = self._keyring.encrypt_shares(holder, request.object_id, shares)
        try:
            return self._keyring.seal_shares(request.transport_key, ciphertext)
        except nacl.exceptions.CryptoError as error:
            raise RpcError("the request's transport_key is no valid X25519 key") from error

    async def serve_release(self, request: ReleaseRequest, timeout_seconds: float) -> Release:
        if request.round == self._round_number:
            await self._changed.wait_until(self._get_decided_list, timeout_seconds)
        if request.round != self._round_number or (decided := self._get_decided_list()) is None:
            raise RpcError(f"this peer knows no decided list of the open round {request.round}")
        return self._create_release(decided)

    async def recover_masks(self) -> list[Mask]:
        """Wait for the decision, and return the masks that remain in the sum of the group's listed updates."""
        await self._changed.wait_until(self._get_decided_list)
        decided, keyring = self._get_decided_list(), self._keyring
        assert decided is not None
        releases: dict[Key, dict[Key, ShareVector]] = {key: {} for key in self._list_sites(decided)}

        async def collect_release(holder: Key) -> None:
            """Poll `holder` for its release, because it may receive further shares."""
            while True:
                with contextlib.suppress(RpcError):
                    for site, shares in (await self._fetch_release(holder, decided)).items():
                        releases[site][holder] = shares
                    self._changed.notify()
                await asyncio.sleep(tuning.RETRY_SECONDS_RANGE[1])

        await run_until_first(
            self._changed.wait_until(lambda: all(map(keyring.can_recover, releases, releases.values()))),
            *map(collect_release, keyring.group),
        )
        return [mask for site, shares in releases.items() for mask in keyring.recover_masks(releases, site, shares)]

    def _list_sites(self, decided: MaskedList) -> dict[Key, bytes]:
        group = set(self._keyring.group)
        updates = (update for update in decided.updates if update.signer in group)
        return {update.signer: compute_masked_id(update.update_id, decided.scale) for update in updates}

    def _create_release(self, decided: MaskedList) -> Release:
        """Every member of the group requests it. A round has one decided list, and a held vector never changes."""
        sites = self._list_sites(decided)
        for site, object_id in sites.items():
            if site not in self._release and object_id in self.held:
                self._release[site] = list(self._keyring.select_release(sites, site, self.held[object_id]))
        return dict(self._release)

    async def _fetch_release(self, holder: Key, decided: MaskedList) -> Release:
        if holder == self._key:
            return self._create_release(decided)
        return (await self._client.send_request(holder, ReleaseRequest(self._round_number), Release))[0]

    async def _fetch_vector(self, object_id: bytes, site: Key) -> None:
        sealed, _ = await self._client.send_request(site, SharesRequest(object_id, self._keyring.transport_key), bytes)
        try:
            self.held[object_id] = self._keyring.decrypt_shares(site, object_id, self._keyring.unseal_shares(sealed))
        except nacl.exceptions.CryptoError as error:
            raise RpcError(f"the shares of the object {object_id.hex()} fail authentication") from error
