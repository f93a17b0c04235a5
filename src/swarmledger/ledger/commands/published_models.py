"""The rules of published models, such as a site's local-only baseline, which every member stores and can score.

A name has one model forever. A retraction frees the members' disk space, and keeps the name and the scores.
"""

import contextlib
from typing import Any

from msgspec.structs import replace

from swarmledger.ledger.commands.context import CommandContext
from swarmledger.ledger.commands.model_records import (
    ModelOperation,
    PublishedModel,
    PublishedModels,
    PublishModel,
    RetractModel,
    ScoreModel,
    SiteScores,
)
from swarmledger.ledger.encoding import HASH_SIZE, LedgerError, encode_value
from swarmledger.ledger.entry import MAX_METRIC_COUNT, check_update_fields
from swarmledger.ledger.signing import Key
from swarmledger.ledger.statistics import check_recorded_name

# Each heartbeat lists the stored files.
MAX_STORED_MODEL_COUNT = 128
# Each entry hashes the published models as a part of its checkpoint.
MAX_STATE_BYTES = 1024 * 1024


def find_published_model(models: PublishedModels, name: str) -> PublishedModel | None:
    return next((model for model in models if model.name == name), None)


def check_model_operation(operation: ModelOperation) -> None:
    check_recorded_name("a model's name", operation.name)
    if isinstance(operation, PublishModel) and (len(operation.model_hash) != HASH_SIZE or operation.byte_count < 1):
        raise LedgerError(f"the published model {operation.name!r} has a malformed hash or size")
    if isinstance(operation, ScoreModel):
        check_update_fields(operation.sample_count, None, metrics=operation.metrics)
        if not operation.metrics:
            raise LedgerError("metrics must have at least one value")


def change_models(
    context: CommandContext, models: PublishedModels, signer: Key, operation: ModelOperation
) -> PublishedModels:
    """Return `models` after `operation`. Raises LedgerError if the rules refuse it."""
    configuration, name = context.configuration, operation.name
    previous, member_name = find_published_model(models, name), configuration.find_name(signer) or ""
    if isinstance(operation, PublishModel):
        model = previous or PublishedModel(name, operation.model_hash, operation.byte_count, signer, member_name, 0, {})
        if model.model_hash != operation.model_hash:
            raise LedgerError(f"{model.publisher_name!r} has published another model as {name!r}; use a new name")
        if model.is_retracted:
            _check_publisher(context, model, signer)
        if sum(not item.is_retracted for item in models if item is not previous) >= MAX_STORED_MODEL_COUNT:
            raise LedgerError(f"the study stores {MAX_STORED_MODEL_COUNT} published models; retract one first")
        model = replace(model, is_retracted=False)
    elif previous is None:
        raise LedgerError(f"no model is published as {name!r}")
    elif isinstance(operation, RetractModel):
        _check_publisher(context, previous, signer)
        model = replace(previous, is_retracted=True)
    elif signer in configuration.members:
        model = replace(previous, scores=add_scores(previous.scores, member_name, operation))
    else:
        model = replace(previous, evaluator_scores=add_scores(previous.evaluator_scores, member_name, operation))
    model = replace(model, changed_round=context.round + 1)
    models = tuple(model if item is previous else item for item in models) if previous else (*models, model)
    if not isinstance(operation, RetractModel) and len(encode_value(models)) > MAX_STATE_BYTES:
        raise LedgerError(f"the published models and their scores would exceed the study's {MAX_STATE_BYTES} bytes")
    return models


def apply_model_operation(
    context: CommandContext, models: PublishedModels, signer: Key, operation: ModelOperation
) -> PublishedModels:
    with contextlib.suppress(LedgerError):
        return change_models(context, models, signer, operation)
    return models


def describe_published_model(model: PublishedModel) -> dict[str, Any]:
    """The evaluations have the fields of those of a round's model."""
    return {
        "name": model.name,
        "model_hash": model.model_hash.hex(),
        "publisher": model.publisher_name,
        "is_retracted": model.is_retracted,
        "evaluations": _describe_scores(model.scores),
        **({"evaluator_scores": _describe_scores(model.evaluator_scores)} if model.evaluator_scores else {}),
    }


def add_scores(site_scores: SiteScores, site_name: str, operation: ScoreModel) -> SiteScores:
    scores = {metric: (value, operation.sample_count) for metric, value in operation.metrics.items()}
    if len(scores := site_scores.get(site_name, {}) | scores) > MAX_METRIC_COUNT:
        raise LedgerError(
            f"this site would have {len(scores)} metrics of {operation.name!r}; the limit is {MAX_METRIC_COUNT}"
        )
    return site_scores | {site_name: scores}


def _describe_scores(site_scores: SiteScores) -> list[dict[str, Any]]:
    evaluations = []
    for member_name, scores in sorted(site_scores.items()):
        counts = {metric: count for metric, (_, count) in sorted(scores.items())}
        is_uniform = len(set(counts.values())) == 1
        evaluations.append(
            {
                "member": member_name,
                "sample_count": next(iter(counts.values())) if is_uniform else None,
                "metrics": {metric: scores[metric][0] for metric in counts},
                **({} if is_uniform else {"sample_counts": counts}),
            }
        )
    return evaluations


def _check_publisher(context: CommandContext, model: PublishedModel, signer: Key) -> None:
    if signer != model.publisher_key and model.publisher_key in context.configuration.members:
        raise LedgerError(f"only {model.publisher_name!r} can retract or restore {model.name!r} while it is a member")
