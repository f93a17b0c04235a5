// One small chart per metric, and one of the commit times. A point is [round, value].

import { createElement, createNote, createSvgElement, formatEstimateCount, formatNumber } from "./elements.js";

const WIDTH = 320, HEIGHT = 130, RIGHT = 312, TOP = 8, BOTTOM = 110, CHARACTER_WIDTH = 6;
const MAX_METRIC_CHART_COUNT = 11, MIN_DIGIT_COUNT = 3, MAX_DIGIT_COUNT = 17;

export function createCharts({ scores, localMetrics, best, commit_times: commitTimes, reverted_by: revertedBy, estimate_counts: estimateCounts }) {
  const scoreSeries = collectSeries(scores ?? [], "Merged model on the sites' validation data")
    .map((series) => ({ ...series, estimateCounts: collectEstimateCounts(estimateCounts, series.title) }))
    .map((series) => (series.title === best?.metric ? { ...series, bestRound: best.round } : series))
    .sort((a, b) => ("bestRound" in b) - ("bestRound" in a));
  const localSeries = collectSeries(localMetrics, "Local models, weighted by sample count");
  const allSeries = [...scoreSeries, ...localSeries], omittedCount = allSeries.length - MAX_METRIC_CHART_COUNT;
  const commitSeries = { title: "Commit time", caption: "End of collection to commit, at this site", unit: " s" };
  return [
    ...allSeries.slice(0, MAX_METRIC_CHART_COUNT).map((series) => createPanel({ ...series, revertingRounds: new Map(revertedBy) }, createLine)),
    createPanel({ ...commitSeries, points: commitTimes, includesZero: true }, createBars),
    omittedCount > 0 ? createNote(`${omittedCount} more metrics have no chart. “Round details” lists all of them.`) : "",
  ];
}

function collectSeries(metricsByRound, caption) {
  const seriesByName = new Map();
  for (const [round, metrics] of metricsByRound) {
    for (const [title, value] of Object.entries(metrics)) {
      if (!seriesByName.has(title)) seriesByName.set(title, { title, caption, unit: "", points: [] });
      seriesByName.get(title).points.push([round, value]);
    }
  }
  return [...seriesByName.values()];
}

function collectEstimateCounts(countsByRound, metric) {
  return new Map(countsByRound.filter(([, counts]) => Object.hasOwn(counts, metric)).map(([round, counts]) => [round, counts[metric]]));
}

// The newest value of a round that the study has continued from.
function formatHeadline({ points, unit, revertingRounds, estimateCounts }, digitCount) {
  const point = points.findLast(([round]) => !revertingRounds?.has(round)), [round, value] = point ?? points.at(-1);
  return `${estimateCounts?.has(round) ? "≈ " : ""}${formatNumber(value, digitCount)}${unit}${point ? "" : ", reverted"}`;
}

function createPanel(series, createMarks) {
  const axis = series.points.length ? computeAxis(series) : null;
  const latest = axis ? formatHeadline(series, axis.digitCount) : "";
  return createElement("div", { class: "panel" },
    createElement("div", { class: "chart-heading" }, createElement("h2", {}, series.title), createElement("strong", {}, latest)),
    createNote(series.caption),
    axis ? createPlot(series, axis, createMarks) : createNote("No merge since this peer started."),
    series.estimateCounts?.size ? createNote("Orange points include estimates for sites that did not score the model.") : "");
}

// The labels have enough digits to resolve a tenth of the range.
export function computeAxis({ points, includesZero }) {
  const values = points.map(([, value]) => value);
  const low = includesZero ? 0 : Math.min(...values), high = Math.max(...values);
  const neededCount = high === low ? 0 : Math.ceil(Math.log10(Math.max(-low, high) / (high - low))) + 2;
  const digitCount = Math.min(Math.max(neededCount, MIN_DIGIT_COUNT), MAX_DIGIT_COUNT);
  const ticks = [...new Set([low, low / 2 + high / 2, high])].map((value) => ({ value, label: formatNumber(value, digitCount) }));
  return { low, high, digitCount, ticks };
}

function createPlot({ title, points, unit, bestRound, revertingRounds, estimateCounts }, { low, high, digitCount, ticks }, createMarks) {
  const firstRound = points[0][0], lastRound = points.at(-1)[0];
  const left = CHARACTER_WIDTH * (Math.max(...ticks.map(({ label }) => label.length)) + 1);
  const step = (RIGHT - left) / (lastRound - firstRound + 1);
  const getX = (round) => left + (round - firstRound + 0.5) * step;
  // Halving keeps the difference finite for values near the float64 maximum.
  const getY = (value) => BOTTOM - (BOTTOM - TOP) * (high === low ? 0.5 : (value / 2 - low / 2) / (high / 2 - low / 2));
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const marks = points.map(([round, value]) => ({
    round, x: getX(round), y: getY(value), isBest: round === bestRound, isReverted: revertingRounds?.has(round),
    isEstimated: estimateCounts?.has(round),
    tooltip: createSvgElement("title", {}, `round ${round}: ${formatNumber(value, digitCount + 2)}${unit}`,
      `${formatEstimateCount(estimateCounts?.get(round))}${revertingRounds?.has(round) ? ", reverted" : ""}`),
  }));
  return createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title} by round` },
    ticks.flatMap(({ value, label }) => [
      createSvgElement("line", { x1: left, x2: RIGHT, y1: getY(value), y2: getY(value) }),
      createLabel(left - 5, getY(value) + 3, "end", label),
    ]),
    createLabel(left, HEIGHT - 5, "start", `round ${firstRound}`),
    createLabel(RIGHT, HEIGHT - 5, "end", String(lastRound)),
    createMarks(marks, step));
}

function createLine(marks, step) {
  return [
    createSvgElement("polyline", { points: marks.map(({ x, y }) => `${x},${y}`).join(" ") }),
    ...marks.map(({ round, x, y, isBest, isReverted, isEstimated, tooltip }) => createSvgElement("circle", {
      "data-round": round, class: `${isBest ? "best" : isReverted ? "reverted" : ""} ${isEstimated ? "estimated" : ""}`,
      cx: x, cy: y, r: isBest ? 4 : step > 12 || isReverted || isEstimated ? 2.4 : 1,
    }, tooltip)),
  ];
}

function createBars(marks, step) {
  const width = Math.min(step * 0.75, 16);
  return marks.map(({ round, x, y, tooltip }) =>
    createSvgElement("rect", { "data-round": round, x: x - width / 2, y, width, height: BOTTOM - y }, tooltip));
}
