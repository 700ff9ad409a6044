// The SQL editor.

import { Refusal, call, poll } from "./api.js";
import { cancel } from "./cancel.js";
import { badge, card, failure, fill, html, meter, refill } from "./dom.js";
import { showResults } from "./results.js";
import { lastStatement, reasonToConfirm, remember, statementFor } from "./statement.js";
import { churn, duration, elapsed, isLive } from "./units.js";

const PAGE_ROWS = 1000;

function progress(status) {
  const { tasks, tasks_finished } = status.stats;
  return [
    badge(status.state),
    isLive(status) && meter(tasks_finished / tasks),
    html("span", { class: "dim" }, `${duration(elapsed(status))} · ${tasks_finished} / ${tasks} tasks`),
    html("span", { class: "churn" }, churn(status.stats)),
    html("a", { href: `#/queries/${status.id}` }, "Details"),
    isLive(status) && html("button", { class: "danger", onclick: () => cancel(status.id) }, "Cancel"),
  ];
}

const selection = (input) => input.value.slice(input.selectionStart, input.selectionEnd);

/** Text of the same length, with spaces for each comment, and letters for each string or quoted name. */
const withoutQuotedText = (sql) =>
  sql.replace(/(--.*|\/\*[^]*?\*\/)|'[^']*'|"[^"]*"/g, (text, comment) => (comment ? " " : "x").repeat(text.length));

/** A write that stops short of its own end, such as a `DELETE` without its `WHERE`, is valid SQL that does something else. */
function reasonToConfirmSelection(input) {
  const [code, end] = [withoutQuotedText(input.value.slice(input.selectionStart)), selection(input).length];
  const isCut = !/;\s*$/.test(code.slice(0, end)) && /^\s*[^\s;]/.test(code.slice(end));
  const mayWrite = /\b(delete|update|merge|insert|create|alter|drop|truncate|call)\b/i.test(selection(input));
  return isCut && mayWrite ? "Only the selection would run, and no semicolon parts it from the text that follows." : null;
}

export async function showEditor(main, viewSignal) {
  const [state, question, results] = [html("div", { class: "toolbar" }), html("div"), html("div")];
  const onkeydown = (event) => {
    if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
    event.preventDefault();
    if (!event.repeat) run();
  };
  const oninput = () => sessionStorage.setItem("draft", input.value);
  const input = html("textarea", { "aria-label": "SQL", spellcheck: "false", placeholder: "SHOW TABLES", onkeydown, oninput });
  input.value = sessionStorage.getItem("draft") ?? "";
  const hint = html("span", { class: "dim" }, "Ctrl+Enter runs the selection, or all of it");
  const runButton = html("button", { onclick: run }, "Run");
  const chosen = () => selection(input) || input.value || input.placeholder;
  let askedAbout;
  const onChoice = () => {
    fill(runButton, selection(input) ? "Run selection" : "Run");
    if (askedAbout !== chosen()) fill(question);
  };
  for (const type of ["selectionchange", "input"]) document.addEventListener(type, onChoice, { signal: viewSignal });
  fill(main, card("Editor", hint, input, html("div", { class: "toolbar actions" }, runButton, state)), question, results);
  input.focus();
  let current = new AbortController();

  function run() {
    const sql = (askedAbout = chosen());
    const send = () => follow(statementFor(sql), { submit: true });
    const reasons = [reasonToConfirmSelection(input), reasonToConfirm(sql)].filter(Boolean);
    if (reasons.length === 0) return send();
    fill(question, html("div", { class: "banner" }, reasons.join(" "), html("button", { class: "danger", onclick: send }, "Send it anyway")));
  }

  /** Shows a statement's state and result, until it ends or another takes its place. */
  async function follow(statement, { submit }) {
    current.abort();
    const signal = AbortSignal.any([viewSignal, (current = new AbortController()).signal]);
    const reading = new AbortController();
    const ask = async (method, body) => {
      const status = (statement.status = await call(signal, method, `queries/${statement.id}`, body));
      remember(statement);
      refill(state, progress(status));
      // The first pages of a query that has failed are no result.
      if (status.error) {
        reading.abort();
        fill(results, failure(status.error));
      }
      return status;
    };
    const refresh = async () => isLive(await ask("GET"));
    const isUnknown = () => ask("GET").then(() => false, (error) => (error.code === "NOT_FOUND" && !statement.status) || Promise.reject(error));
    fill(results);
    fill(question);
    fill(state, !statement.status && html("span", { class: "dim" }, submit ? "Sending…" : "The last statement has not been accepted so far."));
    try {
      remember(statement);
      await (submit ? ask("PUT", { sql: statement.sql, page_rows: PAGE_ROWS }) : poll(signal, isUnknown));
      await Promise.all([poll(signal, refresh), showResults(results, AbortSignal.any([signal, reading.signal]), statement.id).then(refresh)]);
    } catch (error) {
      if (signal.aborted) return;
      if (!(error instanceof Refusal)) throw error;
      if (!error.retryable) remember(null);
      fill(state);
      fill(results, failure(error));
    }
  }

  if (lastStatement()) follow(lastStatement(), { submit: false });
  // Asks for a token now, if one is needed, and not after a query has been typed.
  await call(viewSignal, "GET", "queries?limit=1");
}
