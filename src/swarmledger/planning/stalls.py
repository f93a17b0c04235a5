"""What a leader does when the round stalls and no move of one member's chunks or drop of its update helps."""

import logging
import math

from swarmledger import tuning
from swarmledger.ledger.signing import Key
from swarmledger.planning.bottlenecks import find_lagging_sources
from swarmledger.planning.collection import UpdateCollector
from swarmledger.planning.list_policy import ListPolicy, Recovery
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.owners import assign_single_owners
from swarmledger.planning.plan import PlanDraft
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.progress_marks import ProgressMarks
from swarmledger.text import format_list

logger = logging.getLogger(__name__)


class StallMonitor:
    def __init__(
        self,
        draft: PlanDraft,
        collector: UpdateCollector,
        policy: ListPolicy,
        table: MemberTable,
        detector: FailureDetector,
    ) -> None:
        self._draft = draft
        self._collector = collector
        self._policy = policy
        self._table = table
        self._detector = detector
        self._last_undelayed_at = math.inf
        self._marks = ProgressMarks()
        self.has_reassigned_chunks = False

    def check_own_link(self) -> None:
        """Resign if the directives queue up, which delays the round although a majority may still follow them."""
        detector = self._detector
        now = self._draft.now
        own_index = self._draft.state.members.indices[detector.key]
        report_count = sum(own_index in observation.status.silent_members for observation in detector.online.values())
        # One report may be caused by the reporter's own link.
        is_reported = report_count > 1 and report_count >= tuning.DELAYED_LEADER_REPORT_FRACTION * len(detector.online)
        is_delayed = is_reported or detector.key in detector.congested_keys
        self._draft.is_leader_delayed = is_delayed
        self._last_undelayed_at = min(self._last_undelayed_at, now) if is_delayed else now
        if now - self._last_undelayed_at > tuning.DELAYED_LEADER_TIMEOUTS * detector.timeout_seconds:
            self._draft.request_resignation("its heartbeats reach the members late")

    def check_merge(self) -> None:
        """If no chunk moves, the owners probably cannot reach each other: reassign the chunks, and then resign."""
        draft = self._draft
        round_number = draft.state.round + 1
        has_progressed = self._marks.record_reports(self._detector.online, draft.state.round)
        recovery = self._policy.assess_recovery(draft, self._table, has_progressed=has_progressed)
        if recovery is Recovery.IMPOSSIBLE:
            logger.warning("the masked sum of round %d is unrecoverable", round_number)
            draft.abandon_list()
        elif has_progressed or recovery is Recovery.AWAITED:
            draft.progressed_at = draft.now
        elif draft.now - draft.progressed_at > tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds:
            if self._collector.drop_stalled_sites(self._find_stalled_uploaders()):
                return
            is_overdue = draft.now > draft.deadline + draft.state.settings.round_interval_seconds
            if self.has_reassigned_chunks and draft.decided_list is not None and is_overdue:
                # No leader can replace a decided list, as it would have to if the masks do not cancel.
                logger.warning("the masked sum of round %d makes no progress, and is abandoned", round_number)
                draft.abandon_list()
                return
            waits = self._describe_waits()
            logger.warning("the merge of round %d makes no progress; reassigning its chunks; %s", round_number, waits)
            draft.set_owners(assign_single_owners(draft.state.members, self._table.candidates, self._detector.key))
            if self.has_reassigned_chunks:
                draft.request_resignation("the merge makes no progress")
            draft.progressed_at = draft.now
            self.has_reassigned_chunks = True

    def _find_stalled_uploaders(self) -> set[Key]:
        members, plan_id = self._draft.state.members, self._draft.plan_id
        reports = (seen.progress.merge for key, seen in self._detector.online.items() if key in members)
        indices = find_lagging_sources(report.inputs for report in reports if report and report.plan_id == plan_id)
        return {members.keys[index] for index in indices}

    def _describe_waits(self) -> str:
        members, plan_id, waits = self._draft.state.members, self._draft.plan_id, []
        for member in members:
            if (seen := self._detector.online.get(member.key)) is None or member.key in self._table.results:
                continue
            if (report := seen.progress.merge) is None or report.plan_id != plan_id:
                waits.append(f"{member.name} (the plan)")
                continue
            stages = {"update": report.inputs, "partial sums": report.partial_sums, "chunks": report.merged_chunks}
            missing = [f"{name} of {members[i].name}" for name, stage in stages.items() for i in stage if stage[i]]
            waits.append(f"{member.name} ({format_list(missing) if missing else 'its own computation or disk'})")
        return f"pending waits: {format_list(waits) if waits else 'none'}"
