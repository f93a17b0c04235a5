"""Known issues of the privacy budget. Each test states the right behavior."""

import numpy as np
import pytest

from swarmledger import Client
from swarmledger.errors import RequestError
from tests.faults.test_privacy import MECHANISM, SETTINGS, WEIGHTS
from tests.support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a peer cannot check the declared noise")
def test_update_without_the_declared_noise_is_refused(create_cluster):
    with Client(create_cluster(1, weights=WEIGHTS, **SETTINGS)[0].path) as client:
        run, task = client.create_privacy_run(**MECHANISM), wait_until(client.poll_task, "a task")
        run.take_steps(3)
        with pytest.raises(RequestError):
            task.submit(WEIGHTS | {"weight": np.ones(8, np.float32)}, 100, privacy_run=run)
