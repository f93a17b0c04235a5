// The best round, and one chosen round in full. Whatever a tooltip of the grid or of a chart shows is text here.

import {
  createElement, createName, createNameList, createNote, createRoundLink, formatCode, formatDateTime, formatEstimateCount, formatNumber,
} from "./elements.js";

const ADJECTIVE_BY_MODE = { max: "highest", min: "lowest" };
const DIGIT_COUNT = 6;

export function createRankingOptions({ score_names: names, ranking }) {
  const options = names.flatMap((metric) => Object.entries(ADJECTIVE_BY_MODE).map(([mode, adjective]) => {
    const selection = metric === ranking?.metric && mode === ranking.mode ? { selected: "" } : {};
    return createElement("option", { value: JSON.stringify({ metric, mode }), ...selection }, `${adjective} ${metric}`);
  }));
  return ranking ? options : [createElement("option", { selected: "", disabled: "" }, "Choose a ranking"), ...options];
}

export function createBestRound({
  best, ranking, scores, score_names: names, may_lack_rounds: mayLackRounds, may_lack_scores: mayLackScores, directory_name: directoryName,
}) {
  if (!best && mayLackRounds) return createNote("Not known yet: this site may lack rounds.");
  if (!scores) return createNote("The peer is computing the scores.");
  if (!ranking && names.length) return createNote("Choose a metric above, and whether its highest or its lowest value is best.");
  if (!best && names.length) return createNote("Only reverted models have this score.");
  if (!best) return createNote("No model has a score yet. Trainers report one with base_model_metrics or submit_evaluation.");
  return [
    createElement("div", { class: "figure" }, createRoundLink(best.round, `Round ${best.round}`)),
    createFields([
      ["Score", `${formatNumber(best.value, DIGIT_COUNT)}, the ${ADJECTIVE_BY_MODE[best.mode]} `, createName(best.metric)],
      best.estimated_members.length > 0 && ["Estimated for", createNameList(best.estimated_members),
        ". These sites never scored this model, so the score includes their results on other models."],
      ...createEvaluatorFields(best.evaluator_scores),
      ["Model hash", createHash(best.model_hash)],
      best.best_retained_round !== null
        && ["Export", createElement("code", {}, `swarmledger export ${directoryName} --round ${best.round} --output best.safetensors`)],
      best.better_pruned_round !== null && ["Pruned", "The retention policy has dropped the model of ",
        createRoundLink(best.better_pruned_round, `round ${best.better_pruned_round}`), ", which has the best score."],
      best.members_without_score.length > 0 && ["Not scored by", createNameList(best.members_without_score)],
    ]),
    createNote("Models are compared on the sites that scored both, so the chart may show a better value for another round."),
    mayLackScores ? createNote("This peer has not reached a majority since its start, so a score may be outdated.") : "",
  ];
}

export function createRoundDetails(data, roundNumber) {
  const { status, rounds, selected_rounds: selectedRounds, scores, selected_score: selectedScore } = data;
  const round = [...rounds, ...selectedRounds].find((candidate) => candidate.round === roundNumber);
  const [, score, estimateCounts] = selectedScore?.[0] === roundNumber ? selectedScore
    : [roundNumber, new Map(scores).get(roundNumber), new Map(data.estimate_counts).get(roundNumber)];
  const commitSeconds = new Map(data.commit_times).get(roundNumber);
  const evaluatorFields = createEvaluatorFields(new Map([...data.evaluator_scores, data.selected_evaluator_scores ?? []]).get(roundNumber));
  if (roundNumber === 0) {
    return createFields([["Round", "0, the initial model"], score && ["Score", formatMetrics(score, estimateCounts)], ...evaluatorFields]);
  }
  if (roundNumber > status.committed_round) return createNote(`This site's newest round is ${status.committed_round}.`);
  if (roundNumber < status.first_round) return createNote(`This site has not fetched round ${roundNumber} yet.`);
  if (!round) return createNote(`Loading round ${roundNumber}.`);
  const revertingRound = new Map(data.reverted_by).get(roundNumber);
  const exclusionsByReason = Map.groupBy(round.excluded, ({ reason }) => reason);
  const commitText = commitSeconds === undefined ? "" : ` · committed in ${formatNumber(commitSeconds)} s`;
  return createFields([
    [`Round ${round.round}`, formatDateTime(round.proposed_at), " · led by ", createName(round.leader), commitText],
    ["Model hash", createHash(round.model_hash)],
    ["Mode", round.mode],
    round.changes.length > 0 && ["Changes", ...round.changes.map((text) => createElement("div", {}, text))],
    round.reverted_to !== null && ["Reverted", `to the model of round ${round.reverted_to}`],
    revertingRound && ["Reverted by", createRoundLink(revertingRound, `round ${revertingRound}`), ". The study did not continue from this model."],
    ["Merged", `${round.merged.length} of ${round.merged.length + round.excluded.length} sites`],
    ["Score", scores ? formatMetrics(score ?? {}, estimateCounts) : "not known yet"],
    ...evaluatorFields,
    ["Local metrics", formatMetrics(round.metrics)],
    ...[...exclusionsByReason].map(([reason, exclusions]) => [formatCode(reason), createNameList(exclusions.map(({ member }) => member))]),
  ]);
}

// Each evaluator with its score of the newest model that it has scored.
export function createEvaluators({ status, evaluator_scores: scores }) {
  const latestByName = new Map(status.evaluators.map((name) => [name, null]));
  for (const [round, items] of scores) for (const { member, metrics } of items) latestByName.set(member, { round, metrics });
  return [...latestByName].map(([name, latest]) => createElement("li", {}, createName(name), status.evaluators.includes(name) ? "" : " (removed)",
    latest ? createNote(createRoundLink(latest.round, `Round ${latest.round}`), `: ${formatMetrics(latest.metrics)} · in no mean`) : createNote("No recent score")));
}

function createEvaluatorFields(scores = []) {
  return scores.map(({ member, metrics }) => ["Evaluator", createName(member), `: ${formatMetrics(metrics)}`]);
}

// A field is [term, ...content], or false to omit it.
function createFields(fields) {
  return createElement("dl", {}, fields.filter(Boolean).flatMap(([term, ...content]) =>
    [createElement("dt", {}, term), createElement("dd", {}, ...content)]));
}

function createHash(hash) {
  return createElement("code", { class: "hash" }, hash);
}

function formatMetrics(metrics, estimateCounts = {}) {
  const counts = new Map(Object.entries(estimateCounts));
  return Object.entries(metrics)
    .map(([name, value]) => `${name} ${formatNumber(value, DIGIT_COUNT)}${formatEstimateCount(counts.get(name))}`).join(" · ") || "none";
}
