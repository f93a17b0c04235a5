"""The log names each new reason for which an automatic approval waits."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from swarmledger.consortium import invitations
from swarmledger.errors import SwarmLedgerError


def test_new_cause_is_logged_and_a_new_figure_is_not(monkeypatch, caplog):
    monkeypatch.setattr(invitations, "get_catalog", lambda _: [SimpleNamespace(proposal_id=b"id")])
    handler = mock.Mock(obstacles={}, _changes={})
    handler._may_found.return_value = False
    handler._find_unchecked_consent.return_value = None
    causes = ["the round is open", "5 MB are free", "4 MB are free"]
    handler._approve_studies = mock.AsyncMock(side_effect=list(map(SwarmLedgerError, causes)))
    for _ in causes:
        asyncio.run(invitations.InvitationHandler.handle_proposals(handler))
    assert [message.partition("waits: ")[2] for message in caplog.messages] == causes[:2]
