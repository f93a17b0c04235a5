"""Adds up a site's spending in standalone studies and consortia, which share no ledger and no site directory.

One file of the operating system's user records each study's totals, before the study's ledger does. Two studies use
the same records if they have the same `data_set`, which may be the default. A site is recognized by its name.
"""

import contextlib
import fcntl
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from swarmledger.documents import convert_document
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.files import read_json, write_file
from swarmledger.ledger.commands.privacy import add_reservation
from swarmledger.ledger.commands.privacy_records import NoisySteps, PrivacyAccount, ReserveSteps
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.genesis import Genesis

StepCounts = Counter[tuple[float, float]]
"""By noise multiplier and sampling rate."""


class _StudySpending(msgspec.Struct, frozen=True):
    study_id: str
    predecessor_id: str | None
    data_set: str
    member_names: tuple[str, ...]
    inherited_totals: tuple[NoisySteps, ...]
    totals: tuple[NoisySteps, ...]
    """They include `inherited_totals`."""
    consortium_id: str | None = None

    @property
    def account_id(self) -> str:
        """A consortium's studies of one data set continue one account, whichever models they start from."""
        return self.consortium_id or self.study_id


class _AccountsFile(msgspec.Struct):
    studies: list[_StudySpending]


class LocalAccount:
    """The site of `account` in the study of `genesis`."""

    def __init__(self, genesis: Genesis, account: PrivacyAccount) -> None:
        assert genesis.settings.privacy is not None
        inherited_accounts = (item for item in genesis.privacy_accounts if not set(item.keys).isdisjoint(account.keys))
        self._account = account
        self._spending = _StudySpending(
            hash_value(genesis).hex(),
            genesis.predecessor.study_id.hex() if genesis.predecessor else None,
            genesis.settings.privacy.data_set,
            (account.member_name, *(name for name, _ in account.other_names)),
            tuple(steps for item in inherited_accounts for steps in item.totals),
            account.totals,
            genesis.origin.consortium_id.hex() if genesis.origin else None,
        )
        self._records: list[_StudySpending] = []
        state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        self._path = Path(state_directory, "swarmledger/privacy-accounts.json")

    def record_reservation(
        self, plan_reservation: Callable[[list[NoisySteps]], ReserveSteps | None], other_totals: list[NoisySteps]
    ) -> ReserveSteps | None:
        """Call `plan_reservation` with `other_totals` and those of the other studies, and record its result. Blocks."""
        with self._hold_lock():
            operation, account = plan_reservation([*other_totals, *self._list_other_totals()]), self._account
            if operation is not None:
                account = add_reservation(account, operation.run_id, operation.steps)
            self._record_totals(account.totals)
        return operation

    @contextlib.contextmanager
    def _hold_lock(self) -> Iterator[None]:
        """Read the file, and exclude the other studies' peers."""
        with contextlib.ExitStack() as stack:
            with self._report_errors():
                self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
                fcntl.flock(stack.enter_context(self._path.with_suffix(".lock").open("a")), fcntl.LOCK_EX)
                if self._path.exists():
                    self._records = read_json(self._path, lambda value: convert_document(value, _AccountsFile)).studies
            yield

    def _list_other_totals(self) -> list[NoisySteps]:
        """Return the site's spending on the same records that this study's account lacks."""
        own = self._spending
        records = [own, *(item for item in self._records if self._is_same_site(item) and item.study_id != own.study_id)]
        totals: dict[str | None, StepCounts] = defaultdict(Counter)
        inherited_totals: dict[str | None, StepCounts] = defaultdict(Counter)
        records = [item for item in records if item.data_set == own.data_set]
        account_ids: dict[str | None, str] = {item.study_id: item.account_id for item in records}
        for item in records:
            totals[item.account_id] |= _count_steps(item.totals)
            predecessor_id = account_ids.get(item.predecessor_id, item.consortium_id or item.predecessor_id)
            if predecessor_id != item.account_id:
                inherited_totals[item.account_id] |= _count_steps(item.inherited_totals)
                # The predecessor may have run on another machine, or with a release that kept no such file.
                totals[predecessor_id] |= _count_steps(item.inherited_totals)
        all_counts = sum((counts - inherited_totals[key] for key, counts in totals.items()), StepCounts())
        return list(_list_steps(all_counts - _count_steps(own.totals)))

    def _record_totals(self, totals: Iterable[NoisySteps]) -> None:
        """A record only grows, because the ledger from which `totals` stem may be outdated."""
        counts, other_records = _count_steps(totals), []
        for item in self._records:
            if item.study_id == self._spending.study_id and self._is_same_site(item):
                counts |= _count_steps(item.totals)
            else:
                other_records.append(item)
        records = [*other_records, msgspec.structs.replace(self._spending, totals=_list_steps(counts))]
        with self._report_errors():
            write_file(self._path, msgspec.json.encode(_AccountsFile(records)), 0o600, overwrite=True)

    def _is_same_site(self, record: _StudySpending) -> bool:
        return not set(record.member_names).isdisjoint(self._spending.member_names)

    @contextlib.contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, SwarmLedgerError) as error:
            raise RequestError(
                "requirement_unmet",
                f"this site's peer adds up its privacy spending in {self._path}, which failed: {error}; restore that "
                "file, or set the peer's XDG_STATE_HOME to a durable directory that all of the site's peers can write",
            ) from error


def _count_steps(totals: Iterable[NoisySteps]) -> StepCounts:
    return sum((Counter({steps.mechanism: steps.step_count}) for steps in totals), StepCounts())


def _list_steps(counts: StepCounts) -> tuple[NoisySteps, ...]:
    return tuple(NoisySteps(*mechanism, count) for mechanism, count in counts.items())
