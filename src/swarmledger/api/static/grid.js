// The grid of sites by rounds. This site comes first, then the sites that were excluded most recently and most often.

import { createElement, createName, createNote, createRoundLink, formatCode } from "./elements.js";

const COLUMN_COUNT = 32, NARROW_COLUMN_COUNT = 16, MAX_ROW_COUNT = 48, MAX_SPACIOUS_ROW_COUNT = 12;
// Every category of exclusion has a symbol too, so that the grid does not depend on color vision.
const CATEGORIES = {
  merged: { label: "merged", symbol: "" },
  late: { label: "late", symbol: "!" },
  stopped: { label: "trainer lost", symbol: "■" },
  behind: { label: "catching up or disk full", symbol: "↓" },
  offline: { label: "offline", symbol: "×" },
  rejected: { label: "outlier or other", symbol: "≠" },
  idle: { label: "no merge", symbol: "–" },
  ended: { label: "training ended", symbol: "·" },
  submitted: { label: "submitted", symbol: "✓" },
};
const CATEGORY_BY_OUTCOME = {
  merged: "merged", offline: "offline", catching_up: "behind", disk_full: "behind", paused: "idle", no_merge: "idle",
  deadline_missed: "late", upload_incomplete: "late", upload_too_slow: "late", sum_unrecoverable: "idle",
  trainer_lost: "stopped", training_ended: "ended",
};
// Letters match whatever their case and accents.
const COLLATOR = new Intl.Collator("en", { usage: "search", sensitivity: "base" });

function getCategory(outcome) {
  return CATEGORY_BY_OUTCOME[outcome] ?? "rejected";
}

export function createLegend() {
  return [...Object.entries(CATEGORIES), ["merged reverted", { label: "reverted", symbol: "" }]].map(([category, { label, symbol }]) =>
    createElement("span", {}, createElement("span", { class: `cell ${category}` }, symbol), label));
}

export function createGrid(data, filterText) {
  const revertingRounds = new Map(data.reverted_by);
  const rounds = data.rounds.slice(-COLUMN_COUNT).map((round, index, { length }) => {
    const revertedBy = revertingRounds.get(round.round);
    return { ...round, revertedBy, columnClass: `${index < length - NARROW_COLUMN_COUNT ? "old" : ""} ${revertedBy ? "reverted" : ""}` };
  });
  const sites = collectSites(rounds, data).filter(({ name }) => containsText(name, filterText.trim().normalize("NFC")));
  const shown = sites.slice(0, MAX_ROW_COUNT), omitted = sites.slice(MAX_ROW_COUNT);
  const table = createElement("table", { class: shown.length > MAX_SPACIOUS_ROW_COUNT ? "dense" : "" },
    createElement("thead", {}, createHeader(rounds, data.open_round)),
    createElement("tbody", {}, createTotals(rounds, data.status), shown.map((site) => createRow(site, rounds))));
  const excludedCount = omitted.filter((site) => site.exclusions.length).length;
  const omittedText = `${omitted.length} more sites, of which ${excludedCount} were excluded from any of these rounds. Search to see one.`;
  return [table, createNote(omitted.length ? omittedText : shown.length ? "" : "No site has this name.")];
}

function containsText(name, text) {
  return Array.from({ length: name.length }, (_, index) => name.slice(index, index + text.length))
    .some((part) => COLLATOR.compare(part, text) === 0);
}

function collectSites(rounds, { status, open_round: openRound, absences }) {
  const members = new Set(status.members), submitted = new Set(openRound?.submitted), offline = new Set(openRound?.offline);
  const absencesByName = new Map(absences.map((absence) => [absence.member, absence])), sitesByName = new Map();
  // With several groups, a member may have submitted without this site hearing of it.
  const silentCategory = openRound?.hears_every_member ? "waiting" : "unknown";
  const getSite = (name) => {
    if (!sitesByName.has(name)) {
      const isMember = members.has(name), category = submitted.has(name) ? "submitted" : offline.has(name) ? "offline" : silentCategory;
      sitesByName.set(name, {
        name, outcomes: new Map(), exclusions: [], score: 0, isSelf: name === status.name, isMember,
        absence: absencesByName.get(name), isOffline: offline.has(name), openCategory: openRound && isMember ? category : null,
      });
    }
    return sitesByName.get(name);
  };
  status.members.forEach(getSite);
  for (const { round, merged, excluded } of rounds) {
    for (const name of merged) getSite(name).outcomes.set(round, "merged");
    for (const { member, reason } of excluded) {
      const site = getSite(member);
      site.outcomes.set(round, reason);
      if (["idle", "ended"].includes(getCategory(reason))) continue;
      site.exclusions.push({ round, reason });
      site.score += 0.9 ** (status.committed_round - round);
    }
  }
  return [...sitesByName.values()].sort((a, b) => b.isSelf - a.isSelf || b.isMember - a.isMember || b.score - a.score
    || offline.has(b.name) - offline.has(a.name));
}

function createHeader(rounds, openRound) {
  const labels = rounds.map(({ round, columnClass }, index) => {
    const hasLabel = rounds.length < 5 || (round % 5 === 0 && (round < 100 || index < rounds.length - 1));
    return createElement("th", { class: `round ${columnClass}`, scope: "col" }, hasLabel ? String(round) : "");
  });
  return createElement("tr", {}, createElement("th", { class: "name" }, "Site"), labels,
    createElement("th", { class: "open" }, openRound ? "open" : ""), createElement("th", { class: "outcome" }, "Exclusions"));
}

function createTotals(rounds, status) {
  const cells = rounds.map(({ round, leader, merged, excluded, reverted_to: revertedTo, revertedBy, columnClass }) => {
    const categories = [...merged.map(() => "merged"), ...excluded.map(({ reason }) => getCategory(reason))];
    const bars = Object.keys(CATEGORIES).filter((category) => categories.includes(category)).map((category) => {
      const bar = createElement("div", { class: category });
      bar.style.flexGrow = categories.filter((other) => other === category).length;
      return bar;
    });
    const summary = revertedTo === null ? `${merged.length} of ${categories.length} merged` : `reverted to round ${revertedTo}`;
    const title = `round ${round}: ${summary}, led by ${leader}${revertedBy ? `, reverted by round ${revertedBy}` : ""}`;
    return createElement("td", { class: columnClass, title, "data-round": round },
      revertedTo === null ? createElement("div", { class: "stack" }, bars) : createElement("div", { class: "stack revert" }, "↺"));
  });
  return createElement("tr", {}, createElement("th", { class: "name note" }, `All ${status.members.length} sites`), cells,
    createElement("td", { class: "open" }));
}

function createRow(site, rounds) {
  const cells = rounds.map(({ round, columnClass }) => {
    const outcome = site.outcomes.get(round), title = `round ${round}: ${formatCode(outcome ?? "not_a_member")}`;
    return createCell(outcome && getCategory(outcome), columnClass, { title, "data-round": round });
  });
  return createElement("tr", { class: site.isSelf ? "site self" : "site" },
    createElement("th", { class: "name", scope: "row" }, createName(site.name)),
    cells,
    createCell(site.openCategory, "open", site.openCategory ? { title: `open round: ${site.openCategory}` } : {}),
    createElement("td", { class: `outcome ${site.isOffline || isMissing(site) ? "bad" : ""}` }, describeExclusions(site)));
}

function createCell(category, columnClass, attributes) {
  return createElement("td", { class: `cell ${category ?? ""} ${columnClass}`, ...attributes }, CATEGORIES[category]?.symbol ?? "");
}

// The last merge says nothing about a site that was offline then, and is online now.
function hasReturned({ causes, is_online: isOnline }) {
  return isOnline && causes.at(-1)[1] === "offline";
}

function isMissing({ absence }) {
  return absence && !hasReturned(absence) && absence.causes.at(-1)[1] !== "training_ended";
}

function describeExclusions(site) {
  const { isMember, isOffline, absence, exclusions, outcomes } = site;
  const last = exclusions.at(-1), counts = `${exclusions.length} of ${outcomes.size}`;
  if (!isMember) return "left the study";
  const lastText = last ? `${counts}, last in round ${last.round}: ${formatCode(last.reason)}` : "";
  if (!absence) return [isOffline && "offline now", lastText].filter(Boolean).join("; ");
  const [causeRound, reason] = absence.causes.at(-1), offlineText = isOffline && reason !== "offline" ? "; offline now" : "";
  if (reason === "training_ended") return ["training ended since ", createRoundLink(causeRound, `round ${causeRound}`), offlineText];
  return [isMissing(site) ? "missing since " : "online again; not merged since ", ...describeCauses(absence), offlineText, last ? ` (${counts})` : ""];
}

function describeCauses({ causes }) {
  return causes.flatMap(([round, reason]) => ["; since ", createRoundLink(round, `round ${round}`), `: ${formatCode(reason)}`]).slice(1);
}
