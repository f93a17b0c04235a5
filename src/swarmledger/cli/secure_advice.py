"""What `genesis` tells the founder of a secure study about the model's tensors."""

import math
import re

from swarmledger.merge.layout import ModelLayout, is_counter, is_index_tensor
from swarmledger.merge.quantization import is_quantized
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, describe_tensor

_EMBEDDING_NAME = re.compile(r"(^|[._/])(emb|embed|embeddings?|wte)([._/]|$)", re.IGNORECASE)


def list_secure_warnings(layout: ModelLayout) -> list[str]:
    """A file does not say which matrices are embeddings, so only those with a usual name are found."""
    tensors = sorted(layout.tensors, key=lambda spec: -math.prod(spec.shape))
    matrices = [spec for spec in tensors if is_quantized(spec)]
    integers = [spec for spec in tensors if NUMPY_DTYPES[spec.dtype] not in FLOAT_DTYPES]
    findings = {
        "a 16-bit matrix is withheld if its step is far below the spacing of its weights, as under slow SGD, and must "
        "then be stored as float32": [spec for spec in matrices if NUMPY_DTYPES[spec.dtype].itemsize == 2],
        "a sum shows each embedding row that only one site trains": [
            spec for spec in matrices if _EMBEDDING_NAME.search(spec.name)
        ],
        "a sum shows each boolean or count that only one site changes": [
            spec for spec in integers if not (is_counter(spec) or is_index_tensor(spec))
        ],
    }
    return [
        f"With secure aggregation, {risk}. That concerns {describe_tensor(specs[0].name)}"
        + (f" and {len(specs) - 1} more." if len(specs) > 1 else ".")
        for risk, specs in findings.items()
        if specs
    ]
