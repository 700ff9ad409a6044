// A query's result, a page at a time. Reading acknowledges nothing, so it never moves another reader's mark.

import { Refusal, pagesOf } from "./api.js";
import { card, failure, fill, html, note, table } from "./dom.js";
import { count, number } from "./units.js";

/** A page that another client asked for may be larger than a browser can draw, and is then shown in parts. */
const MOST_ROWS_DRAWN = 1000;
const NUMERIC = /^(tinyint|smallint|integer|bigint|real|double|decimal)/;

/** In a page's JSON, a cell lies within the page, its rows and one row. */
const CELL_PATH = "{[[";

/**
 * Parses a page, with each cell as null or as the text that the coordinator wrote. `JSON.parse` alone would round large
 * integers, drop the sign of zero, and reorder keys that look like numbers. So the cells are put in quotes first.
 */
function parsePage(json) {
  const pieces = [];
  let [path, copied, cellStart] = ["", 0, 0];
  for (const { 0: token, index } of json.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^\s"[\]{},:]+/g)) {
    if (path === CELL_PATH) cellStart = index;
    const opens = token === "[" || token === "{";
    if (opens) path += token;
    else if (token === "]" || token === "}") path = path.slice(0, -1);
    if (path !== CELL_PATH || opens || token === "null" || token.startsWith('"')) continue;
    const cellEnd = index + token.length;
    pieces.push(json.slice(copied, cellStart), JSON.stringify(json.slice(cellStart, cellEnd)));
    copied = cellEnd;
  }
  return JSON.parse(pieces.join("") + json.slice(copied));
}

function csvField(value) {
  if (value === null) return "";
  return /^$|[",\r\n]/.test(value) ? `"${value.replaceAll('"', '""')}"` : value;
}

const csvLines = (rows) => rows.map((row) => `${row.map(csvField).join(",")}\n`).join("");

/** Saves the whole result or nothing. It goes on when the view is left. */
async function download(id, button) {
  const [fetchPage, parts] = [pagesOf(new AbortController().signal, id, parsePage), []];
  for (let index = 0, last = false; !last; index += 1) {
    fill(button, `Page ${number(index + 1)}…`);
    const page = await fetchPage(index);
    if (index === 0) parts.push(csvLines([page.columns.map((column) => column.name)]));
    parts.push(new Blob([csvLines(page.rows)]));
    last = page.last;
  }
  const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  html("a", { href, download: `${id}.csv` }).click();
  URL.revokeObjectURL(href);
  fill(button, "Download CSV");
}

function grid(columns, rows) {
  const column = ({ name, type }, index) => [
    [name, html("small", {}, type)],
    (row) => (row[index] === null ? html("span", { class: "dim" }, "NULL") : row[index]),
    NUMERIC.test(type) ? "number" : "",
  ];
  return [
    html("div", { class: "grid" }, table(columns.map(column), rows)),
    rows.length === 0 && note("No rows."),
  ];
}

/** Returns once the first page, or the query's failure, is shown. */
export async function showResults(container, signal, id) {
  const fetchPage = pagesOf(signal, id, parsePage);
  const report = (error) => {
    if (error instanceof Refusal) fill(container, failure(error));
    else if (!signal.aborted) throw error;
  };
  const button = (label, isEnabled, act) =>
    html("button", { class: "quiet", disabled: !isEnabled, onclick: (event) => act(event.target).catch(report) }, label);

  /** Shows a page from its row `first` on. */
  function draw(page, first) {
    const rows = page.rows.slice(first, first + MOST_ROWS_DRAWN);
    const end = first + rows.length;
    const part = rows.length < page.rows.length ? `${number(first + 1)} to ${number(end)} of ` : "";
    const previous = async () => (first > 0 ? draw(page, first - MOST_ROWS_DRAWN) : drawLastPart(await fetchPage(page.page - 1)));
    const next = async () => (end < page.rows.length ? draw(page, end) : draw(await fetchPage(page.page + 1), 0));
    const toolbar = html("div", { class: "toolbar" },
      html("span", { class: "dim" }, `Page ${number(page.page + 1)} · ${part}${count(page.rows.length, "row")}`),
      button("Previous", page.page > 0 || first > 0, previous),
      button("Next", !page.last || end < page.rows.length, next),
      button("Download CSV", true, (self) => download(id, self)));
    fill(container, card("Result", toolbar, grid(page.columns, rows)));
  }
  const drawLastPart = (page) => draw(page, Math.max(0, Math.ceil(page.rows.length / MOST_ROWS_DRAWN) - 1) * MOST_ROWS_DRAWN);
  await fetchPage(0).then((page) => draw(page, 0)).catch(report);
}
