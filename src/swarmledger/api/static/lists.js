// The warnings, the pending proposals and the history of changes.

import { createElement, createNameList, createNote, formatCode } from "./elements.js";
import { getWarningTone } from "./health.js";

export function createWarnings(warnings, isStale) {
  if (warnings.length) return warnings.map(({ code, message }) => createWarning(getWarningTone(code), formatCode(code), message));
  return isStale ? createWarning("neutral", "Warnings unknown", "") : createWarning("good", "No warnings", "");
}

function createWarning(tone, title, message) {
  const parts = message.split(/`(swarmledger [^`]*)`/).map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
  return createElement("li", { class: tone }, createElement("strong", {}, title), createElement("span", {}, parts));
}

export function createProposals(proposals) {
  if (!proposals.length) return createElement("li", { class: "note" }, "None");
  return proposals.map((proposal) => {
    const progress = proposal.is_approved
      ? [`approved; ${proposal.deferral_reason ?? "applies at the next round boundary"}`]
      : [`needs ${proposal.approvals_needed} more of `, ...createNameList(proposal.missing_approvers)];
    return createElement("li", {}, proposal.text, createNote(createElement("code", {}, proposal.proposal_id.slice(0, 12)), " · ", progress));
  });
}

export function createChanges({ changes, change_count: changeCount, founder_count: founderCount, founding_mode: foundingMode }) {
  const items = changes.toReversed().map(({ round, proposed_at: time, member_count: memberCount, mode, texts }) =>
    createElement("li", {}, texts.map((text) => createElement("div", {}, text)),
      createNote(`Round ${round} · ${new Date(time).toLocaleString()} · ${memberCount} members · then ${mode}`)));
  const omission = createElement("li", { class: "note" },
    `The newest ${changes.length} of ${changeCount} rounds with changes. `, createElement("code", {}, "swarmledger log SITE_DIR"), " lists all.");
  return changeCount > changes.length ? [omission, ...items] : [...items, createElement("li", {}, `Founded with ${founderCount} members`, createNote(foundingMode))];
}
