"""A site's signed scores of a model."""

from swarmledger.ledger.signing import SignedRecord


class Evaluation(SignedRecord, frozen=True):
    """The scores of the model of a committed round. For each metric, the highest `sequence` wins.

    Unless `is_count_stated`, `sample_count` is only the site's weight in a mean, and no output shows it.
    An evaluator signs its `evaluator_name`. Its scores are stored under that name, apart from the members'.
    """

    round: int
    model_hash: bytes
    sequence: int
    sample_count: int
    metrics: dict[str, float]
    is_count_stated: bool = True
    evaluator_name: str = ""

    @property
    def is_evaluator(self) -> bool:
        return bool(self.evaluator_name)
