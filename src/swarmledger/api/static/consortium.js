// A consortium's page: the site's studies, and their scores in one chart. Each name opens that study's dashboard.

import { computeAxis } from "./charts.js";
import { createElement, createName, createNote, createSvgElement, formatCode, formatDateTime, formatNumber, formatTime, updateChildren } from "./elements.js";
import { LOGIN_HELP, Poller, fetchWithToken, readToken } from "./feed.js";
import { getRoundDelay } from "./health.js";
import { createAgents, createProposals, createWarnings } from "./lists.js";

const POLL_INTERVAL_MILLISECONDS = 2000, COLOR_COUNT = 8;
const HEIGHT = 260, LEFT = 64, RIGHT_MARGIN = 10, TOP = 10, BOTTOM = 236;
const COMPARISON_NOTE = "Reverted rounds are left out. Hollow points and ≈ include estimates for sites that did not score the model.";
const getElement = (id) => document.getElementById(id);
const poller = new Poller(renderPage, fetchData, POLL_INTERVAL_MILLISECONDS), colorIndexByName = new Map();
let data = null, receivedAt = null;

// A study keeps its color when another one appears before it in the list.
function getColorClass(name) {
  if (!colorIndexByName.has(name)) colorIndexByName.set(name, colorIndexByName.size % COLOR_COUNT);
  return `series-${colorIndexByName.get(name)}`;
}

function renderSection(id, ...children) {
  updateChildren(getElement(id), createElement("div", {}, ...children));
}

function renderPage() {
  const { problem } = poller;
  renderSection("notice", problem ?? "", problem && data ? ` This page shows the state of ${formatDateTime(receivedAt)}.` : "");
  getElement("notice").hidden = !problem;
  getElement("content").hidden = !data;
  getElement("content").classList.toggle("stale", Boolean(problem));
  if (!data) return;
  const { name, version, status, studies, warnings } = data;
  const label = problem ? `stale since ${formatTime(receivedAt)}` : formatCode(status.state);
  document.title = `${problem ? `${label} · ` : warnings.length ? `(${warnings.length}) ` : ""}${status.name} · ${name}`;
  renderSection("consortium", name);
  renderSection("identity", "This site: ", createName(status.name),
    ` · ${status.members.length} members · ${label} · swarmledger ${version}`);
  renderSection("warnings", warnings.length ? createWarnings(warnings, Boolean(problem), status.members) : "");
  renderSection("proposals", createProposals(data));
  renderSection("agents", createAgents(status.agents));
  getElement("agents-panel").hidden = !status.agents.length;
  const metrics = [...new Set(studies.flatMap(({ scores }) => Object.keys(scores ?? {})))].sort();
  const metric = metrics.includes(getElement("metric").value) ? getElement("metric").value : metrics[0];
  renderSection("metric", metrics.map((value) => createElement("option", { value }, value)));
  Object.assign(getElement("metric"), { value: metric, hidden: !metrics.length });
  const seriesList = studies.map((study) => ({
    ...study, colorClass: getColorClass(study.name), points: Object.hasOwn(study.scores ?? {}, metric) ? study.scores[metric] : [],
    estimatedRounds: new Set(Object.hasOwn(study.estimated_rounds ?? {}, metric) ? study.estimated_rounds[metric] : []),
  }));
  renderSection("comparison", metrics.length ? [createComparison(seriesList, metric), createNote(COMPARISON_NOTE)] : createNote("No study has a score yet."));
  renderSection("studies", studies.length ? createStudyTable(seriesList, metric) : createNote("Run “swarmledger study create” to propose one."));
}

function createComparison(seriesList, metric) {
  const allPoints = seriesList.flatMap(({ points }) => points), { low, high, ticks } = computeAxis({ points: allPoints });
  const lastRound = Math.max(1, ...allPoints.map(([round]) => round));
  // One unit is one pixel, so the labels keep their size on a phone.
  const width = getElement("comparison").clientWidth, right = width - RIGHT_MARGIN;
  const getX = (round) => LEFT + (right - LEFT) * round / lastRound;
  const getY = (value) => BOTTOM - (BOTTOM - TOP) * (high === low ? 0.5 : (value / 2 - low / 2) / (high / 2 - low / 2));
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  return createSvgElement("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": `${metric} of each study by round` },
    ticks.flatMap(({ value, label }) => [
      createSvgElement("line", { x1: LEFT, x2: right, y1: getY(value), y2: getY(value) }),
      createLabel(LEFT - 5, getY(value) + 3, "end", label),
    ]),
    createLabel(LEFT, HEIGHT - 5, "start", "round 0"),
    createLabel(right, HEIGHT - 5, "end", String(lastRound)),
    seriesList.filter(({ points }) => points.length).map(({ name, points, estimatedRounds, colorClass }) => createSvgElement("g", { class: colorClass },
      createSvgElement("title", {}, name),
      createSvgElement("polyline", { points: points.map(([round, value]) => `${getX(round)},${getY(value)}`).join(" ") }),
      createSvgElement("circle", { cx: getX(points.at(-1)[0]), cy: getY(points.at(-1)[1]), r: 3 }),
      points.filter(([round]) => estimatedRounds.has(round)).map(([round, value]) =>
        createSvgElement("circle", { class: "estimated", "data-round": round, cx: getX(round), cy: getY(value), r: 3 })))));
}

function createState({ state, round_timing: timing }) {
  const delay = state === "ready" && timing && getRoundDelay(timing);
  return delay ? createElement("span", { class: delay.tone }, delay.label) : formatCode(state);
}

function createStudyTable(seriesList, metric) {
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  const createLink = ({ name, read_token: token }) =>
    (token ? createElement("a", { href: `./#token=${encodeURIComponent(token)}`, target: "_blank" }, createName(name)) : createName(name));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", ["Study", "State", "Round", metric ? `Newest ${metric}` : ""])),
    createElement("tbody", {}, seriesList.map((study) => createRow("td", [
      [createElement("span", { class: study.colorClass }, "● "), createLink(study)],
      createState(study),
      String(study.committed_round ?? "–"),
      study.points.length ? `${study.estimatedRounds.has(study.points.at(-1)[0]) ? "≈ " : ""}${formatNumber(study.points.at(-1)[1], 4)}` : "",
    ]))));
}

// Returns the problem to show, or null.
async function fetchData() {
  const token = readToken();
  if (!token) return LOGIN_HELP;
  const response = await fetchWithToken("v1/studies/dashboard", token);
  if (!response) return `This peer refused the token. ${LOGIN_HELP}`;
  const document = await response.json();
  if (!response.ok) return `The peer reports an error: ${document.message}`;
  [data, receivedAt] = [document, new Date()];
  return null;
}

getElement("metric").addEventListener("change", renderPage);
window.addEventListener("resize", renderPage);
poller.poll();
