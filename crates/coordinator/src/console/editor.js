// The SQL editor.

import { Refusal, call, poll } from "./api.js";
import { cancel } from "./cancel.js";
import { badge, card, failure, fill, html, meter, refill } from "./dom.js";
import { showResults } from "./results.js";
import { draft, isLiveRead, lastStatement, reasonToConfirm, remember, saveDraft, statementFor } from "./statement.js";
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

/** A comment, which is the first group, or a string or a quoted name. */
const QUOTED_TEXT = /(--.*|\/\*[^]*?\*\/)|'[^']*'|"[^"]*"/g;

/** Text of the same length, with spaces for each comment, and letters for each string or quoted name. */
const withoutQuotedText = (sql) => sql.replace(QUOTED_TEXT, (text, comment) => (comment ? " " : "x").repeat(text.length));

/** A write that stops short of its own end, such as a `DELETE` without its `WHERE`, is valid SQL that does something else. */
function reasonToConfirmSelection(input) {
  const [code, end] = [withoutQuotedText(input.value.slice(input.selectionStart)), selection(input).length];
  const isCut = !/;\s*$/.test(code.slice(0, end)) && /^\s*[^\s;]/.test(code.slice(end));
  const mayWrite = /\b(delete|update|merge|insert|create|alter|drop|truncate|call)\b/i.test(selection(input));
  if (!mayWrite) return null;
  if (isCut) return "Only the selection would run, and no semicolon parts it from the text that follows.";
  // Whoever selects a write within a comment takes the comment for SQL, and may take the next one for its `WHERE`.
  const hasStart = ({ 0: text, index }) => index < input.selectionStart && input.selectionStart < index + text.length;
  return [...input.value.matchAll(QUOTED_TEXT)].some(hasStart) ? "Only the selection would run, and it begins within a comment or a string." : null;
}

export async function showEditor(main, viewSignal) {
  const [state, question, results] = [html("div", { class: "toolbar" }), html("div"), html("div")];
  const onkeydown = (event) => {
    if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
    event.preventDefault();
    if (!event.repeat) run();
  };
  const oninput = () => saveDraft(input.value);
  const input = html("textarea", { "aria-label": "SQL", spellcheck: "false", placeholder: "SHOW TABLES", onkeydown, oninput });
  input.value = draft();
  const hint = html("span", { class: "dim" }, "Ctrl+Enter runs the selection, or all of it");
  const runButton = html("button", { onclick: run }, "Run");
  const chosen = () => selection(input) || input.value || input.placeholder;
  /** The SQL that Run was pressed for, while it waits for the user to confirm it. */
  let askedAbout = null;
  const onChoice = () => {
    fill(runButton, selection(input) ? "Run selection" : "Run");
    if (askedAbout !== chosen()) askedAbout = null;
    if (askedAbout === null) fill(question);
  };
  for (const type of ["selectionchange", "input"]) document.addEventListener(type, onChoice, { signal: viewSignal });
  fill(main, card("Editor", hint, input, html("div", { class: "toolbar actions" }, runButton, state)), question, results);
  input.focus();
  let current = new AbortController();

  const reasonsToConfirm = (sql) => [reasonToConfirmSelection(input), reasonToConfirm(sql)].filter(Boolean).join(" ");
  const send = (sql) => follow(statementFor(sql), { submit: true });

  async function run() {
    const [sql, last] = [chosen(), lastStatement()];
    if (isLiveRead(last)) {
      // Its status may be a second old.
      const status = await call(viewSignal, "GET", `queries/${last.id}`).catch(() => null);
      if (viewSignal.aborted || lastStatement()?.id !== last.id || chosen() !== sql) return;
      remember(status && { ...last, status });
      if (isLiveRead(lastStatement()) && last.sql === sql) return;
    }
    if (!reasonsToConfirm(sql)) return send(sql);
    askedAbout = sql;
    drawQuestion();
  }

  /** The question follows the last statement's state, and goes when it has no reason left. */
  function drawQuestion() {
    const [sql, last] = [askedAbout, lastStatement()];
    const reasons = sql !== null && reasonsToConfirm(sql);
    if (!reasons) askedAbout = null;
    const replace = () => {
      cancel(last.id);
      send(sql);
    };
    refill(question, !!reasons && html("div", { class: "banner" }, reasons,
      isLiveRead(last) && html("button", { onclick: replace }, "Cancel it and send this"),
      html("button", { class: "danger", onclick: () => askedAbout === sql && send(sql) }, "Send it anyway")));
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
      drawQuestion();
      // The first pages of a query that has failed are no result.
      if (status.error) {
        reading.abort();
        fill(results, failure(status.error));
      }
      return status;
    };
    const refresh = async () => isLive(await ask("GET"));
    const isUnknown = () => ask("GET").then(() => false, (error) => (error.code === "NOT_FOUND" && !statement.status) || Promise.reject(error));
    askedAbout = null;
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
      drawQuestion();
      fill(state);
      fill(results, failure(error));
    }
  }

  if (lastStatement()) follow(lastStatement(), { submit: false });
  // Asks for a token now, if one is needed, and not after a query has been typed.
  await call(viewSignal, "GET", "queries?limit=1");
}
