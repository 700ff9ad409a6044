// The SQL editor.

import { Refusal, call, freshId, poll } from "./api.js";
import { badge, card, failure, fill, html, meter, refill } from "./dom.js";
import { showResults } from "./results.js";
import { churn, duration, elapsed, isLive } from "./units.js";

const PAGE_ROWS = 1000;

function progress(status, cancel) {
  const { tasks, tasks_finished } = status.stats;
  return [
    badge(status.state),
    isLive(status) && meter(tasks_finished / tasks),
    html("span", { class: "dim" }, `${duration(elapsed(status))} · ${tasks_finished} / ${tasks} tasks`),
    html("span", { class: "churn" }, churn(status.stats)),
    html("a", { href: `#/queries/${status.id}` }, "Details"),
    isLive(status) && html("button", { class: "danger", onclick: cancel }, "Cancel"),
  ];
}

export async function showEditor(main, viewSignal) {
  const [state, results] = [html("div", { class: "toolbar" }), html("div")];
  const onkeydown = (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && run();
  const oninput = () => sessionStorage.setItem("draft", input.value);
  const input = html("textarea", { "aria-label": "SQL", spellcheck: "false", placeholder: "SHOW TABLES", onkeydown, oninput });
  input.value = sessionStorage.getItem("draft") ?? "";
  const hint = html("span", { class: "dim" }, "Ctrl+Enter runs the selection, or all of it");
  fill(main, card("Editor", hint, input, html("div", { class: "toolbar actions" }, html("button", { onclick: run }, "Run"), state)), results);
  input.focus();
  let current = new AbortController();

  async function run() {
    current.abort();
    const signal = AbortSignal.any([viewSignal, (current = new AbortController()).signal]);
    const sql = input.value.slice(input.selectionStart, input.selectionEnd) || input.value || input.placeholder;
    const id = freshId("web-");
    const ask = (method, body) => call(signal, method, `queries/${id}`, body);
    const refresh = async () => {
      const status = await ask("GET");
      refill(state, progress(status, () => ask("DELETE")));
      return isLive(status);
    };
    fill(results);
    fill(state);
    try {
      await ask("PUT", { sql, page_rows: PAGE_ROWS });
      await Promise.all([poll(signal, refresh), showResults(results, signal, id).then(refresh)]);
    } catch (error) {
      if (signal.aborted) return;
      if (!(error instanceof Refusal)) throw error;
      fill(results, failure(error));
    }
  }

  // Asks for a token now, if one is needed, and not after a query has been typed.
  await call(viewSignal, "GET", "queries?limit=1");
}
