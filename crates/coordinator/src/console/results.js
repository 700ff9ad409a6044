// A query's result, a page at a time. Reading acknowledges nothing, so it never moves another reader's mark.

import { Refusal, call } from "./api.js";
import { card, failure, fill, html, note, table } from "./dom.js";
import { count, number } from "./units.js";

/** A page that another client asked for may be larger than a browser can draw. */
const MOST_ROWS_DRAWN = 1000;
const NUMERIC = /^(tinyint|smallint|integer|bigint|real|double|decimal)/;

const text = (value) => (typeof value === "string" ? value : JSON.stringify(value));

function csvField(value) {
  if (value === null) return "";
  return /^$|[",\r\n]/.test(text(value)) ? `"${text(value).replaceAll('"', '""')}"` : text(value);
}

const csvLines = (rows) => rows.map((row) => `${row.map(csvField).join(",")}\n`).join("");

/** Saves the whole result or nothing. */
async function download(fetchPage, id, button) {
  const parts = [];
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

function grid({ columns, rows }) {
  const column = ({ name, type }, index) => [
    [name, html("small", {}, type)],
    (row) => (row[index] === null ? html("span", { class: "dim" }, "NULL") : text(row[index])),
    NUMERIC.test(type) ? "number" : "",
  ];
  return [
    html("div", { class: "grid" }, table(columns.map(column), rows.slice(0, MOST_ROWS_DRAWN))),
    rows.length === 0 && note("No rows."),
    rows.length > MOST_ROWS_DRAWN && note(`The first ${number(MOST_ROWS_DRAWN)} rows of this page. The CSV has them all.`),
  ];
}

/** Returns once the first page, or the query's failure, is shown. */
export async function showResults(container, signal, id) {
  const fetchPage = (index) => call(signal, "GET", `queries/${id}/pages/${index}`);
  const report = (error) => {
    if (error instanceof Refusal) fill(container, failure(error));
    else if (!signal.aborted) throw error;
  };
  const button = (label, isEnabled, act) =>
    html("button", { class: "quiet", disabled: !isEnabled, onclick: (event) => act(event.target).catch(report) }, label);

  async function show(index) {
    const page = await fetchPage(index);
    const toolbar = html("div", { class: "toolbar" },
      html("span", { class: "dim" }, `Page ${number(index + 1)} · ${count(page.rows.length, "row")}`),
      button("Previous", index > 0, () => show(index - 1)),
      button("Next", !page.last, () => show(index + 1)),
      button("Download CSV", true, (self) => download(fetchPage, id, self)));
    fill(container, card("Result", toolbar, grid(page)));
  }
  await show(0).catch(report);
}
