// Study data reaches the page only as text nodes and attribute values, never as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Gives `target` the children of `source`. An unchanged node stays, and with it its selection, focus and scroll position.
export function updateChildren(target, source) {
  const nodes = [...source.childNodes];
  while (target.childNodes.length > nodes.length) target.lastChild.remove();
  nodes.forEach((node, index) => {
    const current = target.childNodes[index];
    if (!current) target.append(node);
    else if (current.isEqualNode(node)) return;
    else if (current.cloneNode().isEqualNode(node.cloneNode())) updateChildren(current, node);
    else current.replaceWith(node);
  });
}

export function createNote(...children) {
  return createElement("div", { class: "note" }, ...children);
}

// A click on an element with `data-round` shows that round's details.
export function createRoundLink(round, text) {
  return createElement("span", { class: "link", "data-round": round, role: "link", tabindex: 0 }, text);
}

// Isolation keeps a right-to-left name from reordering the text around it.
export function createName(name) {
  return createElement("bdi", {}, name);
}

export function createNameList(names) {
  return names.flatMap((name) => [", ", createName(name)]).slice(1);
}

export function formatCode(code) {
  return code.replaceAll("_", " ");
}

export function formatNumber(value, digitCount = 3) {
  const isExtreme = value !== 0 && (Math.abs(value) >= 1e6 || Math.abs(value) < 1e-3);
  const rounded = Number(value.toPrecision(digitCount));
  return isExtreme ? rounded.toExponential() : String(rounded);
}

export function formatTime(date) {
  return date.toLocaleTimeString([], { timeZoneName: "short" });
}

export function formatDateTime(time) {
  return new Date(time).toLocaleString([], { timeZoneName: "short" });
}

export function formatEstimateCount(count) {
  return count ? ` (estimated for ${count} ${count === 1 ? "site" : "sites"})` : "";
}

export function formatDuration(seconds) {
  if (seconds >= 7200) return `${formatNumber(seconds / 3600)} h`;
  if (seconds >= 120) return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
  return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
}
