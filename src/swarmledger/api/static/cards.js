// The four summary cards. `open_round` is null if this site takes no part in a round, and then has no view of the quorum.

import { createElement, createName, createNote, formatCode, formatDateTime, formatDuration } from "./elements.js";
import { getRoundDelay, isHistoryUnknown } from "./health.js";

// The figure, tone and note of the first card, for the states in which this site does not collect updates.
const CARD_BY_STATE = {
  forked: ["Forked", "bad", "Two conflicting entries are certified. This peer neither votes nor serves models."],
  finished: ["Finished", "good", "The study has committed its last round."],
  learner: ["Joining", "active", "This site takes part once a majority has approved it and it has caught up."],
  leaving: ["Leaving", "active", "Keep this peer running until a majority of the members has committed its removal."],
  removed: ["Removed", "neutral", "This site has left the study and no longer follows its rounds."],
  paused: ["Paused", "caution", "A majority can resume the study."],
  no_quorum: ["No leader", "bad", "This peer does not reach a majority."],
};
const CATCH_UP_CARD = ["Catching up", "caution", "This peer is fetching the study's state from the members."];

export function createCards(data) {
  return [createRoundCard(data), createQuorumCard(data), createMergeCard(data), createSiteCard(data)];
}

function createCard(title, figure, tone, fraction, ...note) {
  const bar = createElement("div", { class: tone });
  bar.style.width = `${100 * Math.min(1, Math.max(0, fraction))}%`;
  return createElement("div", { class: "panel" }, createElement("h2", {}, title),
    createElement("div", { class: `figure ${tone}` }, figure), createElement("div", { class: "meter" }, bar), createNote(...note));
}

// A joiner or a peer that catches up knows only its own newest round, not the study's.
function createRoundTitle(data) {
  const { status: { state, committed_round: round, max_rounds: maxRounds }, open_round: openRound } = data;
  if (isHistoryUnknown(data)) return "No history received yet";
  if (["learner", "catching_up", "leaving", "removed"].includes(state)) return `This site at round ${round}`;
  return openRound ? `Open round ${openRound.round}${maxRounds ? ` of ${maxRounds}` : ""}` : `Study at round ${round}`;
}

function createRoundCard(data) {
  const { status, open_round: openRound } = data;
  const title = createRoundTitle(data);
  if (status.role === "evaluator" && status.state === "ready") return createCard(title, "Following", "good", 0, "An evaluator takes part in no round.");
  if (status.state in CARD_BY_STATE || !openRound || status.leader === null) {
    const [figure, tone, note] = CARD_BY_STATE[status.state] ?? CATCH_UP_CARD;
    return createCard(title, figure, tone, status.state === "finished" ? 1 : 0, note);
  }
  const { phase, submitted, hears_every_member: hearsEveryMember } = openRound, seconds = status.seconds_to_deadline;
  const deadline = seconds >= 0 ? `Collecting, ${formatDuration(seconds)} left` : `${formatDuration(-seconds)} overdue`;
  const figure = { collecting: deadline, merging: "Merging", voting: "Voting" }[phase];
  const fraction = phase === "collecting" ? 1 - seconds / status.round_interval_seconds : 1;
  const count = hearsEveryMember ? `${submitted.length} of ${status.members.length}` : `At least ${submitted.length}`;
  return createCard(title, figure, getRoundDelay(data)?.tone ?? "active", fraction, `${count} submitted · led by `, createName(status.leader));
}

function createQuorumCard(data) {
  const { status: { state, quorum_margin: margin, members }, open_round: openRound, diagnostics } = data;
  if (isHistoryUnknown(data) && state !== "no_quorum") return createCard("Study", "Not known yet", "neutral", 0, "This site knows only the founders.");
  if (!openRound || (margin < 0 && state !== "no_quorum")) {
    const reason = state === "finished" ? "No round is left to vote on." : "This site does not vote.";
    const note = openRound ? "This peer has not heard from a majority yet." : reason;
    return createCard("Study", `${members.length} ${members.length === 1 ? "member" : "members"}`, "neutral", 0, note);
  }
  const { majority } = openRound, isThin = diagnostics.warnings.some(({ code }) => code === "thin_quorum");
  const tone = margin < 0 ? "bad" : isThin ? "caution" : "good";
  const figure = margin < 0 ? `${-margin} short` : `${margin} may fail`;
  return createCard("Quorum margin", figure, tone, (majority + margin) / members.length,
    `${majority + margin} of ${members.length} voting; a commit needs ${majority}`);
}

function createMergeCard({ rounds, may_lack_rounds: mayLackRounds }) {
  const last = rounds.findLast(({ merged, reverted_to: revertedTo }) => merged.length || revertedTo !== null);
  if (!last && mayLackRounds) return createCard("Last merge", "Not known yet", "neutral", 0, "This site may lack rounds.");
  if (!last) return createCard("Last merge", "None", "neutral", 0, "No recent round has merged updates.");
  const time = formatDateTime(last.proposed_at), memberCount = last.merged.length + last.excluded.length;
  if (last.reverted_to !== null) return createCard(`Last model: round ${last.round}`, `Reverted to ${last.reverted_to}`, "caution", 1, time);
  return createCard(`Last merge: round ${last.round}`, `${last.merged.length} of ${memberCount} sites`,
    last.excluded.length ? "caution" : "good", last.merged.length / memberCount, time);
}

function createSiteCard(data) {
  const { status, rounds, is_member: isMember, may_lack_rounds: mayLackRounds, diagnostics: { warnings } } = data;
  const { name, state, catch_up: catchUp, last_merged_round: mergedRound, model_round: modelRound } = status;
  const modelText = modelRound === null ? "holds no model" : `holds model ${modelRound}`;
  const noMergeText = mayLackRounds ? "No merge known" : "Never merged";
  const note = `${mergedRound === null ? noMergeText : `Last merged in round ${mergedRound}`} · ${modelText}`;
  if (isHistoryUnknown(data)) return createCard("This site", "Waiting for the members", "neutral", 0, note);
  if (catchUp && ["catching_up", "learner"].includes(state)) {
    return createCard("This site", `Fetching model ${catchUp.round}`, "caution", catchUp.bytes_done / catchUp.bytes_total, note);
  }
  if (status.role === "evaluator") return createCard("This site", "Evaluator", "good", 0, `Neither trains nor votes · ${modelText}`);
  if (!isMember) return createCard("This site", "Not a member", "neutral", 0, note);
  const merges = rounds.filter(({ merged }) => merged.length);
  const reason = merges.at(-1)?.excluded.find(({ member }) => member === name)?.reason;
  const mergedCount = merges.filter(({ merged }) => merged.includes(name)).length;
  const isMerged = merges.at(-1)?.merged.includes(name);
  const fraction = mergedCount / (merges.length || 1);
  if (warnings.some(({ code }) => code === "trainer_stopped")) return createCard("This site", "Trainer stopped", "bad", fraction, note);
  if (reason === "training_ended") return createCard("This site", "Training ended", "neutral", fraction, note);
  const figure = reason ? `Excluded: ${formatCode(reason)}` : isMerged ? "Merged" : "Not merged yet";
  return createCard("This site", figure, reason ? "bad" : isMerged ? "good" : "active", fraction, note);
}
