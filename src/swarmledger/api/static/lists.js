// The warnings, the agents, the privacy budget, the pending proposals and the history of changes.

import { createElement, createName, createNameList, createNote, formatCode, formatDateTime } from "./elements.js";
import { getWarningTone } from "./health.js";

export function createWarnings(warnings, isStale, memberNames) {
  // Backticks mark commands, unless they may be a part of a site's name.
  const formatMessage = (message) => (memberNames.some((name) => name.includes("`") && message.includes(name)) ? message
    : message.split(/`(swarmledger [^`]*)`/).map((text, index) => (index % 2 ? createElement("code", {}, text) : text)));
  if (warnings.length) return warnings.map(({ code, message, studies = [] }) => createWarning(getWarningTone(code), formatCode(code),
    [...studies.length ? [createNote(studies.length === 1 ? "Study " : "Studies ", createNameList(studies))] : [], formatMessage(message)].flat()));
  return isStale ? createWarning("neutral", "Warnings unknown", "") : createWarning("good", "No warnings", "");
}

function createWarning(tone, title, parts) {
  return createElement("li", { class: tone }, createElement("strong", {}, title), createElement("span", {}, parts));
}

// One item for each study, state and exit code.
export function createAgents(agents) {
  const namesByLabel = new Map();
  for (const { study, member, state, exit_code: exitCode } of agents) {
    const label = `${study ? `${study}: ` : ""}${state}${exitCode === null ? "" : `, last exit code ${exitCode}`}`;
    namesByLabel.set(label, [...(namesByLabel.get(label) ?? []), member]);
  }
  return [...namesByLabel].map(([label, names]) => createElement("li", {}, label, createNote(createNameList(names))));
}

export function createPrivacy({ epsilon: budget, delta, sites }, mayLackCommands) {
  const items = sites.toSorted((first, second) => second.epsilon - first.epsilon).map(({ member, epsilon, steps }) => {
    const stepCount = steps.reduce((sum, item) => sum + item.step_count, 0);
    return createElement("li", {}, createName(member), `: epsilon ${epsilon} of ${budget}`, createNote(`delta ${delta} · ${stepCount} steps`));
  });
  return mayLackCommands ? [createElement("li", { class: "note" }, "This site may lack the newest spending."), ...items] : items;
}

export function createProposals({ proposals, may_lack_rounds: mayLackRounds }) {
  if (!proposals) return createElement("li", { class: "note" }, "Not known at this site");
  if (!proposals.length) return createElement("li", { class: "note" }, mayLackRounds ? "Not known yet" : "None");
  return proposals.map((proposal) => {
    const progress = proposal.is_approved
      ? [`approved; ${proposal.deferral_reason ?? "applies at the next round boundary"}`]
      : proposal.missing_approvers.length
        ? [`needs ${proposal.approvals_needed} more of `, ...createNameList(proposal.missing_approvers)]
        : [proposal.deferral_reason ?? "not approved"];
    return createElement("li", {}, proposal.text, createNote(createElement("code", {}, proposal.proposal_id.slice(0, 12)), " · ", progress));
  });
}

export function createChanges(data) {
  const { changes, change_count: changeCount, founder_count: founderCount, founding_mode: foundingMode } = data;
  const items = changes.toReversed().map(({ round, proposed_at: time, member_count: memberCount, mode, texts }) =>
    createElement("li", {}, texts.map((text) => createElement("div", {}, text)),
      createNote(`Round ${round} · ${formatDateTime(time)} · ${memberCount} members · then ${mode}`)));
  if (data.may_lack_rounds) items.unshift(createElement("li", { class: "note" }, "This site may lack rounds, and their changes."));
  const omission = createElement("li", { class: "note" },
    `The newest ${changes.length} of ${changeCount} rounds with changes. `, createElement("code", {}, `swarmledger log ${data.directory_name}`), " lists all.");
  return changeCount > changes.length ? [omission, ...items] : [...items, createElement("li", {}, `Founded with ${founderCount} members`, createNote(foundingMode))];
}
