// The one-word verdict on this site and its study, which the badge, the title and the cards share.

import { formatCode } from "./elements.js";

const TONE_BY_STATE = { ready: "good", finished: "good", learner: "active", leaving: "active", removed: "neutral", no_quorum: "bad", forked: "bad" };
const SEVERE_WARNING_CODES = ["forked", "model_lost", "no_quorum", "lost_majority", "min_updates", "no_merge", "disk_stalled", "disk_full", "incompatible"];
// A healthy round passes its deadline by a moment, until the leader has closed it.
const OVERDUE_SECONDS = 2, MIN_STALL_SECONDS = 5;

export function getWarningTone(code) {
  return SEVERE_WARNING_CODES.includes(code) ? "bad" : "caution";
}

// Returns the verdict on an open round that still collects updates after its deadline, or null.
export function getRoundDelay({ status, open_round: openRound }) {
  const overdueSeconds = -status.seconds_to_deadline;
  if (openRound?.phase !== "collecting" || overdueSeconds <= OVERDUE_SECONDS) return null;
  const isStalled = overdueSeconds > Math.max(status.round_interval_seconds, MIN_STALL_SECONDS);
  return isStalled ? { label: "stalled", tone: "bad" } : { label: "overdue", tone: "caution" };
}

// The members send a joiner no entry before they have approved it, so it knows only the genesis, as a wiped peer does.
export function isHistoryUnknown({ status, may_lack_rounds: mayLackRounds }) {
  return mayLackRounds && status.committed_round === 0;
}

// The tone is "good" only without a warning.
export function getHealth(data) {
  const { state } = data.status;
  const health = (state === "ready" && getRoundDelay(data)) || { label: formatCode(state), tone: TONE_BY_STATE[state] ?? "caution" };
  const tones = [health.tone, ...data.diagnostics.warnings.map(({ code }) => getWarningTone(code))];
  return { ...health, tone: ["bad", "caution"].find((tone) => tones.includes(tone)) ?? health.tone };
}
