"""Usage: instrumented_peer.py TRIGGER_PATH LINK_TYPE ARGUMENTS. Runs `swarmledger ARGUMENTS` with two test hooks.

If TRIGGER_PATH holds "ROLE PHASE", the first peer that logs PHASE in that role (leader or follower) removes the file
and sends itself SIGSTOP. If LINK_TYPE is `remote`, the peer treats its loopback links as remote ones.
"""

import contextlib
import logging
import os
import signal
import sys
from pathlib import Path

from swarmledger.cli.main import main


class PhaseTrigger(logging.Handler):
    def __init__(self, trigger_path):
        super().__init__()
        self._trigger_path = trigger_path
        self._led_round = None

    def emit(self, record):
        round_number, phase = record.args[0], record.args[1].split()[0]
        if phase == "leading":
            self._led_round = round_number
        role = "leader" if round_number == self._led_round else "follower"
        with contextlib.suppress(FileNotFoundError):
            if self._trigger_path.read_text() == f"{role} {phase}":
                self._trigger_path.unlink()
                signal.raise_signal(signal.SIGSTOP)


def treat_links_as_remote():
    from swarmledger.transport import tls

    # A peer neither measures nor delta-codes loopback traffic.
    tls.is_loopback_host = lambda ip_address: False


if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    phase_logger = logging.getLogger("swarmledger.protocol.phases")
    phase_logger.setLevel(logging.DEBUG)
    phase_logger.addHandler(PhaseTrigger(Path(sys.argv[1])))
    phase_logger.propagate = "SWARMLEDGER_LOG_LEVEL" in os.environ
    if sys.argv[2] == "remote":
        treat_links_as_remote()
    main(sys.argv[3:])
