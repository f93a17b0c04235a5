"""The command and the replicated state of the privacy budget. `privacy.py` has their rules."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmledger.ledger.encoding import Record
from swarmledger.ledger.signing import Key

# The accountant's series are accurate within these limits.
NoiseMultiplier = Annotated[float, Meta(ge=0.01, le=1000)]
SamplingRate = Annotated[float, Meta(ge=1e-9, le=1)]
StepCount = Annotated[int, Meta(ge=1, le=10**9)]
RunId = Annotated[str, Meta(pattern=r"\A[0-9A-Za-z_-]{16,64}\Z")]


class NoisySteps(Record, frozen=True):
    """Steps of the Gaussian mechanism, each on a new Poisson sample of the site's records."""

    noise_multiplier: NoiseMultiplier
    sampling_rate: SamplingRate
    step_count: StepCount

    @property
    def mechanism(self) -> tuple[float, float]:
        return self.noise_multiplier, self.sampling_rate


class PrivacyDeclaration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A trainer's statement of all steps of one run so far. It is a total, so its repetition spends nothing."""

    run_id: RunId
    noise_multiplier: NoiseMultiplier
    sampling_rate: SamplingRate
    step_count: StepCount

    @property
    def steps(self) -> NoisySteps:
        return NoisySteps(self.noise_multiplier, self.sampling_rate, self.step_count)


class ReserveSteps(Record, frozen=True, tag=40):
    """Raises a run's total to `steps`. The signer has computed `epsilon` for that and the account `account_hash`."""

    run_id: RunId
    steps: NoisySteps
    account_hash: bytes
    epsilon: float


class PrivacyAccount(Record, frozen=True):
    """The spending of one site, under all of its `keys`."""

    member_name: str
    keys: tuple[Key, ...]
    epsilon: float = 0.0
    totals: tuple[NoisySteps, ...] = ()
    """One for each mechanism."""
    runs: tuple[tuple[str, NoisySteps], ...] = ()
    """The reservations of the newest runs. `totals` includes them."""
    changed_round: int = 0
    """The round whose entry has the last reservation, which may be the open round."""
    other_names: tuple[tuple[str, Key], ...] = ()
    """The earlier values of `member_name`, each with its last key."""


PrivacyAccounts = tuple[PrivacyAccount, ...]
