// Searches the statements that have ended or were refused. A search is a query of `system.runtime.history`.

import { Refusal, call, freshId, pagesOf } from "./api.js";
import { badge, card, failure, fill, html, note, table } from "./dom.js";
import { count, duration, moment, money } from "./units.js";

const LISTED = 200;
/** The browser would take years of six digits. */
const LAST_TIME = "9999-12-30T00:00";
const DAY_MS = 86_400_000;
/** A search's own text has the words that it looks for, so searches are left out by their ids. */
const ID_PREFIX = "search-";
const FIELDS = {
  id: "query_id", state: "state", sql: "substr(query, 1, 20000)", user: '"user"', source: "source", tags: "tags",
  at: "to_unixtime(created)", elapsed: "elapsed_ms", price: "price", error: "coalesce(error, error_code)",
};

/** Tools such as dbt begin each statement with the same comment. */
const gist = (sql) => sql.replace(/^(\s|\/\*[^]*?\*\/|--.*\n)+/, "") || sql;

const statement = ({ id, sql, error, elapsed }) =>
  html("details", {}, html("summary", {}, gist(sql).slice(0, 300)), html("pre", {}, sql),
    error && html("pre", { class: "dim" }, error), elapsed !== null && html("a", { href: `#/queries/${id}` }, id));

const COLUMNS = [
  ["State", (row) => badge(row.state)],
  ["Statement", statement, "statement"],
  ["User", (row) => row.user],
  ["Source", (row) => row.source?.slice(0, 24), "dim"],
  ["Tags", (row) => row.tags.join(", "), "dim"],
  ["Sent", (row) => moment(row.at * 1e6), "dim"],
  ["Time", (row) => row.elapsed !== null && duration(row.elapsed), "number"],
  ["Price", (row) => row.price !== null && money(row.price), "number"],
];

const literal = (text) => `'${text.replaceAll("'", "''")}'`;
const timestamp = (local) => `TIMESTAMP '${new Date(local).toISOString().replace("T", " ").replace("Z", " UTC")}'`;
const asLocal = (date) => new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);

function searchSql({ text, user, from, to }) {
  const conditions = [
    `NOT (starts_with(query_id, '${ID_PREFIX}') AND strpos(query, 'FROM system.runtime.history') > 0)`,
    text && `(strpos(lower(query), lower(${literal(text)})) > 0 OR query_id = ${literal(text)})`,
    user && `"user" = ${literal(user)}`,
    from && `created >= ${timestamp(from)}`,
    to && `created < ${timestamp(to)}`,
  ];
  return `SELECT ${Object.values(FIELDS).join(", ")} FROM system.runtime.history
WHERE ${conditions.filter(Boolean).join(" AND ")} ORDER BY created DESC LIMIT ${LISTED}`;
}

async function find(signal, terms) {
  const id = freshId(ID_PREFIX);
  const [path, fetchPage, rows] = [`queries/${id}`, pagesOf(signal, id), []];
  const cancel = () => call(AbortSignal.timeout(5000), "DELETE", path).catch(() => {});
  signal.addEventListener("abort", cancel);
  await call(signal, "PUT", path, { sql: searchSql(terms) });
  for (let index = 0, last = false; !last; index += 1) {
    const page = await fetchPage(index);
    rows.push(...page.rows);
    last = page.last;
  }
  signal.removeEventListener("abort", cancel);
  return rows.map((row) => Object.fromEntries(Object.keys(FIELDS).map((name, index) => [name, row[index]])));
}

export async function showHistory(main, viewSignal) {
  const field = (label, name, attributes) => html("label", {}, label, html("input", { name, ...attributes }));
  const onsubmit = (event) => {
    event.preventDefault();
    search();
  };
  const form = html("form", { class: "toolbar search", onsubmit },
    field("Text or id", "text", { type: "search" }),
    field("User", "user", { type: "search" }),
    field("From", "from", { type: "datetime-local", max: LAST_TIME, value: asLocal(new Date(Date.now() - DAY_MS)) }),
    field("Until", "to", { type: "datetime-local", max: LAST_TIME }),
    html("button", {}, "Search"));
  const list = html("div");
  fill(main, card("History", html("span", { class: "dim" }, "A statement shows here within a minute of its end"), form, list));
  let current = new AbortController();

  async function search() {
    current.abort();
    const signal = AbortSignal.any([viewSignal, (current = new AbortController()).signal]);
    fill(list, note("Searching…"));
    try {
      const rows = await find(signal, Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()])));
      const found = rows.length === LISTED ? `The latest ${LISTED} that match.` : `${count(rows.length, "statement")} found.`;
      fill(list, rows.length > 0 && table(COLUMNS, rows), note(found));
    } catch (error) {
      if (signal.aborted) return;
      if (!(error instanceof Refusal)) throw error;
      fill(list, failure(error));
    }
  }
  await search();
}
