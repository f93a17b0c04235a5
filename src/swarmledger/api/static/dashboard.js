// The page is a function of the feed and the controls. Every event renders all of it, so no part can be outdated alone.

import { createCards } from "./cards.js";
import { createCharts } from "./charts.js";
import { createBestRound, createEvaluators, createRankingOptions, createRoundDetails } from "./details.js";
import { createElement, createName, createNote, formatDateTime, formatTime, updateChildren } from "./elements.js";
import { Feed } from "./feed.js";
import { createGrid, createLegend } from "./grid.js";
import { getHealth, isHistoryUnknown } from "./health.js";
import { createAgents, createChanges, createPrivacy, createProposals, createWarnings } from "./lists.js";

const getElement = (id) => document.getElementById(id);
const feed = new Feed(renderPage);

function renderSection(id, ...children) {
  updateChildren(getElement(id), createElement("div", {}, ...children));
}

function createCodeBadge({ hash, command, approval, is_approved: isApproved }) {
  const text = `code ${hash.slice(0, 12)}: ${approval === "none" ? "not approved" : approval} here`;
  return createElement("span", { class: `badge ${isApproved ? "good" : "caution"}`, title: command.join(" ") }, text);
}

function renderPage() {
  const { data, problem, receivedAt } = feed;
  renderSection("notice", problem ?? "", problem && data ? ` This page shows the state of ${formatDateTime(receivedAt)}.` : "");
  getElement("notice").hidden = !problem;
  getElement("content").hidden = !data;
  getElement("content").classList.toggle("stale", Boolean(problem));
  if (!data) return renderSection("state", problem ? "" : createElement("span", { class: "badge neutral" }, "connecting"));
  const { status, diagnostics: { warnings } } = data;
  const { label, tone } = problem ? { label: `stale since ${formatTime(receivedAt)}`, tone: "bad" } : getHealth(data);
  document.title = `${warnings.length && !problem ? `(${warnings.length}) ` : ""}${label} · ${status.name} · ${data.study_name}`;
  renderSection("study", data.study_name);
  renderSection("state", createElement("span", { class: `badge ${tone}` }, label));
  renderSection("mode", isHistoryUnknown(data) ? "" : data.mode);
  renderSection("code", status.code ? createCodeBadge(status.code) : "");
  renderSection("identity", "This site: ", createName(status.name),
    ` · study ${status.study_id.slice(0, 12)} · swarmledger ${data.version}`, ` · ${formatTime(receivedAt)}`);
  renderSection("summary", createCards(data));
  renderSection("warnings", createWarnings(warnings, Boolean(problem), status.members));
  renderSection("grid", isHistoryUnknown(data) ? createNote("Not known yet.") : createGrid(data, getElement("filter").value));
  renderSection("ranking", createRankingOptions(data));
  getElement("ranking").hidden = !data.score_names.length;
  renderSection("best", createBestRound(data));
  getElement("round").max = status.committed_round;
  const { value, valueAsNumber: roundNumber, validity } = getElement("round");
  feed.selectedRound = Number.isSafeInteger(roundNumber) && roundNumber >= 0 ? roundNumber : null;
  const isInvalid = feed.selectedRound === null && (value !== "" || validity.badInput);
  renderSection("details", isInvalid ? createNote(`Enter a whole number from 0 to ${status.committed_round}.`)
    : createRoundDetails(data, feed.selectedRound ?? status.committed_round));
  renderSection("evaluators", createEvaluators(data));
  getElement("evaluators-panel").hidden = !status.evaluators.length && !data.evaluator_scores.length;
  renderSection("agents", createAgents(status.agents));
  getElement("agents-panel").hidden = !status.agents.length;
  renderSection("privacy", status.privacy ? createPrivacy(status.privacy, data.may_lack_scores) : "");
  getElement("privacy-panel").hidden = !status.privacy;
  renderSection("charts", createCharts(data));
  renderSection("proposals", createProposals(data));
  renderSection("changes", createChanges(data));
}

function selectClickedRound({ target }) {
  const round = target.closest("[data-round]")?.dataset.round;
  if (round === undefined) return;
  getElement("round").value = round;
  renderPage();
  getElement("details").scrollIntoView({ block: "nearest" });
}

// The arrow keys of an empty input start at its minimum, but the page shows the newest round.
function startAtNewestRound({ key, target }) {
  if (!target.value && ["ArrowUp", "ArrowDown"].includes(key)) target.value = target.max;
}

renderSection("legend", createLegend());
getElement("content").addEventListener("click", selectClickedRound);
getElement("content").addEventListener("keydown", (event) => event.key === "Enter" && selectClickedRound(event));
getElement("filter").addEventListener("input", renderPage);
getElement("round").addEventListener("input", renderPage);
getElement("round").addEventListener("keydown", startAtNewestRound);
getElement("ranking").addEventListener("change", ({ target }) => { feed.ranking = JSON.parse(target.value); });
document.addEventListener("visibilitychange", renderPage);
feed.poll();
