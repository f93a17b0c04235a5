"""Known issues of the ledger's rules. Each test states the right behavior."""

import pytest

from swarmledger.ledger.keep_best import SCORE_TIMEOUT_MERGES
from tests.ledger.builders import Study
from tests.ledger.test_keep_best import commit_rounds, find_best_round
from tests.ledger.test_retention import KEEP_BEST, commit_round


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only keeping every model covers every late score")
def test_model_that_a_late_score_makes_the_best_is_retained():
    study = Study(2, retention={"keep_best": KEEP_BEST})
    commit_round(study, 0.7, 0.7)
    commit_round(study, 0.9, 0.9)
    commit_rounds(study, SCORE_TIMEOUT_MERGES, 0.5, 0.5)
    evaluations = tuple(study.create_evaluation(index, 0, auc=1.0) for index in range(2))
    commit_round(study, 0.5, 0.5, evaluations=evaluations)
    assert find_best_round(study) in study.history.retained.model_hashes
