"""Tells the consortium's ledger whom a study has removed, and that a study without a majority should end.

`study finish` needs the study's majority. If no further site can supply that, the request is recorded by the consortium
instead, and the study is *abandoned* once each of its remaining sites has made it. If the majority returns first, the
request becomes an ordinary approval of the finish.
"""

from collections.abc import Callable
from typing import Any

from swarmledger.consensus.acceptor import is_trusted_voter
from swarmledger.consortium.consent import submit_operation
from swarmledger.consortium.membership import MembershipPlan
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.studies import compute_abandonment_id
from swarmledger.ledger.commands.study_records import (
    RecordExclusions,
    SetAbandonmentApproval,
    StudyProposal,
    StudyRecord,
)
from swarmledger.ledger.governance import SetLifecycle
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.peer import Peer
from swarmledger.peer.view import get_peer_state
from swarmledger.text import format_list


def describe_abandonment(study: StudyRecord) -> dict[str, Any]:
    state = "applied" if study.is_abandoned else "pending" if study.abandonment_keys else "withdrawn"
    return {"proposal_id": compute_abandonment_id(study).hex(), "state": state, "is_abandonment": True}


class EndingReporter:
    def __init__(self, root: Peer, peer: Peer, find_study: Callable[[], tuple[StudyProposal, int] | None]) -> None:
        self._root, self._peer, self._find_study = root, peer, find_study

    async def update_records(self) -> None:
        if not self._root.history.state.rules.records_study_endings:
            return
        if operation := self._plan_exclusions():
            await submit_operation(self._root, operation, lambda: self._plan_exclusions() is None)
        peer, study = self._peer, self._find_open_study()
        if study and peer.key in study.abandonment_keys and peer.replica.quorum.has_quorum:
            if peer.replica.quorum.is_current:
                if peer.key in peer.history.state.members:
                    await propose_change(peer, SetLifecycle("finish"))
                await submit_operation(self._root, SetAbandonmentApproval(study.study_id, is_approved=False))

    async def request_abandonment(self) -> dict[str, Any] | None:
        """Return None if the study itself must decide on its finish."""
        if (study := self._find_open_study()) is None:
            return None
        # The ledger of a joiner or of a new disk may lack the members whose loss another participant has seen.
        if not (self._has_lost_majority() or (study.abandonment_keys and self._is_stalled())):
            return None
        if not self._root.history.state.rules.records_study_endings:
            raise RequestError("no_quorum", f"the study has no majority; {self._describe_remedy()}")
        await self.update_records()
        await submit_operation(self._root, SetAbandonmentApproval(study.study_id, is_approved=True))
        found = self._find_study()
        study = found[0].studies[found[1]] if found else study
        return describe_abandonment(study) if study.is_abandoned or self._peer.key in study.abandonment_keys else None

    def describe_request(self) -> str | None:
        """Return what the operator of a study without a majority can do, or for whom its abandonment waits."""
        if (study := self._find_open_study()) is None or (found := self._find_study()) is None:
            return None
        if study.abandonment_keys and not self._peer.replica.quorum.has_quorum:
            keys = found[0].list_missing_abandonment_keys(study) or study.abandonment_keys[:1]
            return (
                f"{format_list(self._root.history.list_names(study.abandonment_keys))} asked to end this study without "
                f"its majority, which needs `swarmledger study finish STUDY_DIR` at "
                f"{format_list(self._root.history.list_names(keys))}"
            )
        if get_peer_state(self._peer) == "no_quorum" and self._has_lost_majority():
            return f"the study's remaining sites have no majority; {self._describe_remedy()}"
        return None

    def _describe_remedy(self) -> str:
        has_format = self._root.history.state.rules.records_study_endings
        upgrade = "" if has_format else "the consortium runs `swarmledger study upgrade SITE_DIR`, and then "
        return f"to end it, {upgrade}each remaining site runs `swarmledger study finish STUDY_DIR`"

    def _find_open_study(self) -> StudyRecord | None:
        """Return the record of the study, if it is unfinished and this site takes part in it."""
        if (found := self._find_study()) is None or self._peer.history.state.is_finished:
            return None
        study, key = found[0].studies[found[1]], self._root.key
        return study if found[0].find_consent(key) and not study.final_keys and key not in study.excluded_keys else None

    def _is_stalled(self) -> bool:
        return not self._peer.replica.quorum.has_quorum and get_peer_state(self._peer) in ("no_quorum", "learner")

    def _has_lost_majority(self) -> bool:
        """Return whether the return of the consortium's offline members would give the study no quorum."""
        peer, state = self._peer, self._peer.history.state
        if not self._is_stalled():
            return False
        keys = {key for key in state.members.keys if not peer.consortium.has_removed(key)}
        if len(keys) < len(state.members):
            # A disk that has lost its state votes only in a ballot of all members, including the removed ones.
            voters = ((key, item.status.voter) for key, item in peer.replica.detector.online.items())
            keys -= {key for key, voter in voters if voter.has_lost_state and not is_trusted_voter(state, key, voter)}
        return len(keys) < state.members.majority or peer.replica.quorum.has_lost_majority

    def _plan_exclusions(self) -> RecordExclusions | None:
        """Return the command by which this site's ledger would change the consortium's record."""
        root, peer, state = self._root, self._peer, self._peer.history.state
        if (found := self._find_study()) is None or not (root.history.is_complete and found[0].find_consent(root.key)):
            return None
        study = found[0].studies[found[1]]
        if peer.key not in state.members or study.is_abandoned or state.position < study.exclusion_position:
            return None
        keys = MembershipPlan(root.history, peer.history, peer.pending, found[0]).list_excluded_keys()
        kept_keys = study.excluded_keys if state.position == study.exclusion_position else ()
        if {*keys, *kept_keys} == set(study.excluded_keys):
            return None
        return RecordExclusions(state.study_id, state.position, tuple(keys))
