"""The commands and the replicated state of published models. `published_models.py` has their rules."""

import msgspec

from swarmledger.ledger.encoding import Record
from swarmledger.ledger.signing import Key


class PublishModel(Record, frozen=True, tag=32):
    """Names a shared file, which is a model with the study's tensors in the canonical form."""

    name: str
    model_hash: bytes
    byte_count: int


class RetractModel(Record, frozen=True, tag=33):
    name: str


class ScoreModel(Record, frozen=True, tag=34):
    name: str
    sample_count: int | None
    metrics: dict[str, float]


ModelOperation = PublishModel | RetractModel | ScoreModel


SiteScores = dict[str, dict[str, tuple[float, int | None]]]
"""The value and the sample count of each metric, by site name. The dictionaries are never modified."""


class PublishedModel(Record, frozen=True):
    name: str
    model_hash: bytes
    byte_count: int
    publisher_key: Key
    publisher_name: str
    changed_round: int
    """The round whose entry has its last command, or would have it if the study had not finished."""
    scores: SiteScores
    is_retracted: bool = False
    evaluator_scores: SiteScores = msgspec.field(default_factory=dict)


PublishedModels = tuple[PublishedModel, ...]
