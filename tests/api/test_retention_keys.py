"""A misspelled key of `retention` is refused, also if the request only restores its default."""

import pytest

from swarmledger.client.http import HttpStatusError


def test_unknown_retention_key_without_a_value_is_refused(create_cluster):
    (peer,) = create_cluster(1, retention={"keep_last": 2, "keep_best": {"metric": "auc", "mode": "max"}})
    for key in ("retention.keep_lats", "retention.keep_best.cuont"):
        body = {"type": "set", "settings": {key: None, "retention.keep_every": 5}}
        with pytest.raises(HttpStatusError, match=f"unknown key {key}"):
            peer.request("POST", "/v1/proposals", body)
