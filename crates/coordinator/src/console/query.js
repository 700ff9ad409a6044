// One query: what it did, what churn cost it, and why it waited.

import { call, poll } from "./api.js";
import { cancel } from "./cancel.js";
import { badge, card, failure, figures, fill, html, meter, note, refill, table } from "./dom.js";
import { operators } from "./operators.js";
import { showResults } from "./results.js";
import { stageGraph, stageName } from "./stages.js";
import { legend, timeline } from "./timeline.js";
import { bytes, count, duration, elapsed, isLive, moment, money, number, sum } from "./units.js";

const WAITS = {
  computing_ms: "Computing",
  admission_ms: "In the queue, behind other queries",
  slots_ms: "Waiting for a core, behind other queries",
  store_ms: "Waiting for the store",
  stages_ms: "Waiting for the rows of other stages",
  recovery_ms: "Recovering from a loss or a failure",
  workers_ms: "Waiting for a worker to join",
  reader_ms: "Paused until more of its result is read",
  planning_ms: "Being planned",
  ledger_ms: "Waiting for the ledger",
  takeover_ms: "Before its present owner took over",
};

const STAGE_COLUMNS = [
  ["Stage", stageName],
  ["Tasks", (stage) => `${number(stage.tasks_finished)} / ${number(stage.tasks)}`, "number"],
  ["Re-run", (stage) => stage.tasks_rerun || "", "number churn"],
  ["Rows out", (stage) => number(stage.rows), "number"],
  ["Bytes out", (stage) => bytes(stage.bytes), "number"],
  ["Scanned", (stage) => (stage.metrics.scanned_bytes ? bytes(stage.metrics.scanned_bytes) : ""), "number"],
  ["Reused", (stage) => (stage.metrics.reused_bytes ? bytes(stage.metrics.reused_bytes) : ""), "number"],
  ["Spilled", (stage) => (stage.metrics.spilled_bytes ? bytes(stage.metrics.spilled_bytes) : ""), "number"],
  ["CPU", (stage) => duration(stage.metrics.cpu_us / 1000), "number"],
  ["Slowest task", (stage) => duration(stage.slowest_task_us / 1000), "number"],
  ["Repeatable", (stage) => stage.repeatability.toLowerCase(), "dim"],
];

export async function showQuery(main, signal, id) {
  const [body, results] = [html("div"), html("div")];
  fill(main, body, results);
  const path = `queries/${encodeURIComponent(id)}`;
  await poll(signal, async () => {
    const status = await call(signal, "GET", path);
    const profile = await call(signal, "GET", `${path}/profile`);
    const width = main.clientWidth;
    refill(body,
      title(status),
      status.error && failure(status.error),
      summary(status, profile),
      card("Timeline", legend(), profile.attempts.length ? timeline(profile, elapsed(status), width) : note(whyNoTasks(status))),
      profile.stages.length > 0 && card("Stages", null, stageGraph(profile.stages), table(STAGE_COLUMNS, profile.stages)),
      operators(profile.stages),
      html("div", { class: "pair" }, card("SQL", null, html("pre", { class: "scroll" }, profile.sql)), waits(profile.waits, status.waiting_for)));
    if (status.state === "complete") await showResults(results, signal, id);
    return isLive(status);
  });
}

function whyNoTasks({ stats }) {
  return stats.reused_result ? "It ran no task: the result of an equal query was reused." : "No task is on record.";
}

function title(status) {
  return html("div", { class: "title" },
    html("h1", {}, status.id), badge(status.state),
    html("span", { class: "dim" }, `${status.user} · ${status.class} · ${moment(status.accepted_at_us)} · owner ${status.owner}`),
    isLive(status) && html("button", { class: "danger", onclick: () => cancel(status.id) }, "Cancel"));
}

function summary(status, { marks }) {
  const { stats, bill } = status;
  const nodes = (...kinds) => new Set(marks.filter((mark) => kinds.includes(mark.kind)).map((mark) => mark.node)).size;
  const events = [[nodes("notice"), "notice"], [nodes("suspected", "lost"), "silent worker"], [stats.takeovers, "takeover"]];
  const happened = events.filter(([times]) => times).map((event) => count(...event)).join(", ");
  const kind = stats.tasks_rerun || happened ? "churn" : "";
  return figures(
    ["Time", duration(elapsed(status)), `${duration(stats.cpu_ms)} of CPU`],
    ["Tasks", `${number(stats.tasks_finished)} / ${number(stats.tasks)}`, `${count(status.pages, "page")} published`],
    ["Scanned", bytes(stats.scanned_bytes), `${bytes(stats.shuffled_bytes)} shuffled${stats.reused_bytes ? `, ${bytes(stats.reused_bytes)} reused` : ""}`],
    ["Cost", money(bill.price), `${duration(1000 * bill.core_seconds)} of a core, ${count(bill.store_gets + bill.store_puts, "store request")}`],
    ["Re-run", count(stats.tasks_rerun, "task"), happened || "no churn", kind],
    ["Churn cost", duration(stats.wasted_ms), "of task time, lost or spent again", kind],
  );
}

function waits(all, now) {
  const causes = Object.keys(WAITS).filter((cause) => all[cause] > 0).sort((a, b) => all[b] - all[a]);
  const total = sum(causes, (cause) => all[cause]);
  const columns = [
    ["Cause", (cause) => WAITS[cause]],
    ["", (cause) => meter(all[cause] / total)],
    ["Time", (cause) => duration(all[cause]), "number"],
  ];
  return card("Where the time went", now && `Now: ${WAITS[`${now}_ms`].toLowerCase()}`, total ? table(columns, causes) : note("None has passed."));
}
