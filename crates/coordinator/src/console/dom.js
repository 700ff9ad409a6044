// Builds elements. Text only ever becomes a text node, so nothing that a query holds can become markup.

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (name === "style") element.style.cssText = value;
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  return fill(element, children);
}

/** Replaces the children. `false` and `null` stand for nothing. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child !== false && child != null));
  return element;
}

export const html = (tag, attributes = {}, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const badge = (state) => html("span", { class: `badge ${state}` }, state);

export const note = (text) => html("p", { class: "note" }, text);

export const card = (title, aside, ...body) =>
  html("section", { class: "card" }, html("div", { class: "heading" }, html("h2", {}, title), aside), body);

export const failure = ({ code, message, retryable }) =>
  html("div", { class: "failure", role: "alert" },
    html("strong", {}, code), retryable && " · it may work if run again", html("pre", {}, message));

export const meter = (share) =>
  html("span", { class: "meter" }, html("span", { style: `width: ${Math.min(100, 100 * share || 0)}%` }));

/** Each figure is `[label, value, detail, class]`. */
export const figures = (...all) =>
  html("div", { class: "figures" }, all.map(([label, value, detail, kind = ""]) =>
    html("div", { class: `figure ${kind}` }, html("span", {}, label), html("b", {}, value), html("small", {}, detail))));

/** Each column is `[heading, cell of an item, class]`. */
export const table = (columns, items) =>
  html("div", { class: "scroll" }, html("table", {},
    html("thead", {}, html("tr", {}, columns.map(([heading, , kind]) => html("th", { class: kind }, heading)))),
    html("tbody", {}, items.map((item) =>
      html("tr", {}, columns.map(([, cell, kind]) => html("td", { class: kind }, cell(item))))))));

/** Like `fill`, but scrolling and the keyboard's focus are kept, and what the user is clicking stays until they let go. */
export function refill(element, ...children) {
  clearTimeout(element.postponed);
  if (element.matches(":active")) {
    element.postponed = setTimeout(refill, 100, element, ...children);
    return;
  }
  const offsets = [...element.querySelectorAll(".scroll")].map((box) => [box.scrollLeft, box.scrollTop]);
  const focused = element.contains(document.activeElement) && document.activeElement;
  fill(element, children).querySelectorAll(".scroll").forEach((box, index) => box.scrollTo(...(offsets[index] ?? [0, 0])));
  if (focused) [...element.querySelectorAll(focused.localName)].find((it) => it.isEqualNode(focused))?.focus({ preventScroll: true });
}
