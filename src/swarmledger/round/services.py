"""What the parts of a round's session use and do not own."""

from typing import NamedTuple

from swarmledger.archive.downloader import Downloader
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.signing import Signer
from swarmledger.round.checks.health import KernelHealth
from swarmledger.round.differences import Differences
from swarmledger.round.workspace import Workspace
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.disk import Disk
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.client import DataClient
from swarmledger.transfer.pacer import Pacer
from swarmledger.transfer.scheduler import TransferScheduler


class RoundServices(NamedTuple):
    """A session calls `context.on_change` when one of its results has changed."""

    signer: Signer
    disk: Disk
    store: ModelStore
    workspace: Workspace
    differences: Differences
    downloader: Downloader
    scheduler: TransferScheduler
    client: DataClient
    pacer: Pacer
    bandwidth: BandwidthEstimator
    kernel_health: KernelHealth
    context: TaskContext
