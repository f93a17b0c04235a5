"""The direction of a metric that `retention.keep_best` does not state, from its name."""

import re
from typing import Literal

_LOWER_IS_BETTER = re.compile("loss|error|perplexity|distance|hausdorff|brier|(?<![a-z])(r?mse|mae|nll)(?![a-z])", re.I)
_HIGHER_IS_BETTER = re.compile("accuracy|(?<![a-z])(acc|auc|auroc|dice|f1|m?iou)(?![a-z])", re.I)


def infer_mode(metric: str) -> Literal["max", "min"] | None:
    if _LOWER_IS_BETTER.search(metric):
        return "min"
    return "max" if _HIGHER_IS_BETTER.search(metric) else None
