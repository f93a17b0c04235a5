"""`vote_witness`: a directory outside the site's snapshots, which identifies the site's last vote.

Its *record* for one key in one study is a subdirectory with one empty file, whose name is a *token*: the hash of the
voter's state. A write stores the previous and the new token in the database, renames the file, and is revealed only
after both. The rename is a compare-and-set, because it fails if another copy of the data directory has renamed the
file. It needs no lock, so it works on network file systems.

Invariant: a database that has the record's token holds every vote that the site has revealed.
"""

import contextlib
import errno
import logging
import os
import shutil
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

from swarmledger.consensus.acceptor import VoterState
from swarmledger.consensus.recovery import DistrustCause
from swarmledger.errors import RestartRequiredError, SwarmLedgerError
from swarmledger.files import sync_directory
from swarmledger.ledger.encoding import Record, hash_value

logger = logging.getLogger(__name__)


class WitnessTokens(Record, frozen=True):
    """What the database knows of its witness. `previous` is empty while the record is being created."""

    path: bytes
    previous: str
    current: str
    is_retired: bool = False
    """Whether the peer has started without this witness, whose record may still exist."""


class WitnessDirectory:
    """`open_record` precedes every other call. After the start, only `record_write` and `complete_write` are called."""

    def __init__(self, path: Path) -> None:
        self.path = self._record_path = path
        self._token = self._attempted_token = ""
        self._pending_token = ""
        """The database has stored it as `current`, and its rename is running or has failed."""
        self._lock = threading.Lock()

    @property
    def has_pending_write(self) -> bool:
        return bool(self._pending_token)

    @contextlib.contextmanager
    def record_write(self, token: str) -> Iterator[WitnessTokens]:
        """Advance the record to `token` after the block, which must store the yielded tokens in the database."""
        with self._lock:
            tokens = self.prepare_tokens(token)
            try:
                yield tokens
            except BaseException:
                # The database may have replaced the pending token.
                self._pending_token = ""
                raise
            self._pending_token = token
            self._advance_pending_token()

    def complete_write(self) -> None:
        """Repeat a failed rename, as a start would, or wait for a running one."""
        if self.has_pending_write:
            with self._lock:
                if self.has_pending_write:
                    self._advance_pending_token()

    def open_record(self, record_name: str) -> str:
        """Return the record's token, or "" if there is no record."""
        if not self.path.is_dir():
            raise SwarmLedgerError(
                f"vote_witness in peer.toml is {self.path}, which is no directory; mount or create it"
            )
        self._record_path = self.path / record_name
        try:
            # A file server may add hidden files of its own.
            tokens = [path.name for path in self._record_path.iterdir() if not path.name.startswith(".")]
        except FileNotFoundError:
            tokens = [""]
        if len(tokens) != 1:
            raise SwarmLedgerError(
                f"the vote_witness record {self._record_path} has {len(tokens)} files instead of 1; delete it, and "
                "start the peer once without vote_witness"
            )
        self._token = self._attempted_token = tokens[0]
        return self._token

    def create_record(self, token: str) -> None:
        """Raise `OSError` if another copy of the data directory has created the record meanwhile."""
        partial_path = Path(tempfile.mkdtemp(prefix=".partial-", dir=self.path))
        (partial_path / token).touch()
        sync_directory(partial_path)
        partial_path.rename(self._record_path)
        sync_directory(self.path)
        self._token = self._attempted_token = token

    def remove_record(self) -> None:
        shutil.rmtree(self._record_path)
        sync_directory(self.path)

    def prepare_tokens(self, token: str) -> WitnessTokens:
        """Return what the database must store before `advance_record` replaces the record's token by `token`."""
        if self._attempted_token != self._token:
            # A network file system can report an error for a rename that it has performed.
            with contextlib.suppress(FileNotFoundError):
                (self._record_path / self._attempted_token).stat()
                self._token = self._attempted_token
        return WitnessTokens(os.fsencode(self.path), self._token, token)

    def advance_record(self, token: str) -> None:
        self._attempted_token = token
        try:
            (self._record_path / self._token).rename(self._record_path / token)
        except FileNotFoundError:
            self._attempted_token = self._token
            raise RestartRequiredError(
                f"the vote_witness {self.path} no longer has this data directory's last vote: another copy has voted, "
                "a snapshot was resumed, or the witness was unmounted"
            ) from None
        self._token = token
        sync_directory(self._record_path)

    def _advance_pending_token(self) -> None:
        """Every error becomes EIO, so that a full witness does not count as a full data directory."""
        try:
            self.advance_record(self.prepare_tokens(self._pending_token).current)
        except OSError as error:
            raise OSError(errno.EIO, f"cannot write to the vote_witness {self.path}: {error.strerror}") from error
        self._pending_token = ""


def compute_token(voter: VoterState) -> str:
    """A sequence would not do: two copies of a directory can store different votes with the same sequence."""
    return hash_value(voter).hex()


def retire_witness(tokens: WitnessTokens, record_name: str) -> DistrustCause:
    """Remove the record of a witness that misses all further votes, because it would confirm an outdated snapshot."""
    witness = WitnessDirectory(Path(os.fsdecode(tokens.path)))
    try:
        if witness.open_record(record_name) not in ("", tokens.previous, tokens.current):
            return DistrustCause.WITNESS_AHEAD
        witness.remove_record()
    except (OSError, SwarmLedgerError):
        logger.warning(
            "cannot remove the former vote_witness record %s; delete it if it exists", witness.path / record_name
        )
    # Only the witness kept the copies of this incarnation from voting.
    return DistrustCause.UNCONFIRMED
