// The list of queries, live and past. It comes from the ledger, so it outlives every coordinator.

import { call, poll } from "./api.js";
import { badge, card, figures, fill, html, meter, note, refill, table } from "./dom.js";
import { churn, count, duration, elapsed, isLive, moment, number, sum } from "./units.js";

const LISTED = 200;

const COLUMNS = [
  ["State", (query) => badge(query.state)],
  ["Query", ({ id, sql }) => html("a", { href: `#/queries/${id}`, title: id }, sql), "sql"],
  ["User", (query) => query.user],
  ["Class", (query) => query.class, "dim"],
  ["Accepted", (query) => moment(query.accepted_at_us), "dim"],
  ["Time", (query) => duration(elapsed(query)), "number"],
  ["Rows", outcome, "number"],
  ["Churn", (query) => churn(query.stats), "churn"],
];

function outcome(query) {
  if (isLive(query)) return meter(query.stats.tasks_finished / query.stats.tasks);
  return query.state === "complete" ? number(query.rows) : html("span", { class: "dim" }, query.error);
}

function summary(queries) {
  const inState = (state) => queries.filter((query) => query.state === state);
  const disturbed = inState("complete").filter((query) => churn(query.stats));
  const among = `of the latest ${count(queries.length, "query", "queries")}`;
  return figures(
    ["Running", inState("running").length, `${inState("queued").length} queued`],
    ["Complete", inState("complete").length, among],
    ["Failed", inState("failed").length, `${inState("cancelled").length} cancelled`, inState("failed").length ? "bad" : ""],
    ["Survived churn", disturbed.length, `${count(sum(disturbed, (query) => query.stats.tasks_rerun), "task")} re-run`],
  );
}

export async function showQueries(main, signal) {
  let [queries, whole] = [[], true];
  const [top, list] = [html("div"), html("div")];
  const search = html("input", { type: "search", placeholder: "Filter by SQL, id, user or state", "aria-label": "Filter", oninput: draw });
  fill(main, top, card("Queries", search, list));

  function draw() {
    const matches = ({ sql, id, user, state }) => `${sql} ${id} ${user} ${state}`.toLowerCase().includes(search.value.toLowerCase());
    const shown = queries.filter(matches);
    fill(top, summary(queries));
    refill(list, !whole && note("Some queries are missing from this list, because the store does not answer."),
      shown.length ? table(COLUMNS, shown) : note(queries.length ? "No query matches." : "No queries yet. Try the editor."));
  }

  let drawn;
  await poll(signal, async () => {
    ({ queries, whole } = await call(signal, "GET", `queries?limit=${LISTED}`));
    if (queries.some(isLive) || drawn !== JSON.stringify([queries, whole])) draw();
    drawn = JSON.stringify([queries, whole]);
    return true;
  });
}
