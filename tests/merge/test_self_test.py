"""A correct machine passes the kernel self-test, whichever native modules its installation has."""

import pytest

from swarmledger.merge import native
from swarmledger.round.checks.self_test import run_self_test


@pytest.mark.parametrize("missing_flags", [(), ("HAS_BATCH_DIGESTS", "HAS_BATCH_KERNELS"), ("IS_AVAILABLE",)])
def test_every_case_passes(monkeypatch, missing_flags):
    for flag in missing_flags:
        monkeypatch.setattr(native, flag, False)
    assert run_self_test() == []
