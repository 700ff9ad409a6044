// Each stage's operators, in the order in which rows pass through them.

import { card, html, meter, note, table } from "./dom.js";
import { stageName } from "./stages.js";
import { bytes, duration, number, percent, sum } from "./units.js";

/** Of a larger query, only the stages that took longest are listed. */
const MOST_STAGES = 40;

const timeOf = (stage) => sum(stage.operators, (operator) => operator.time_us);

export function operators(stages) {
  const measured = stages.filter((stage) => stage.operators.length);
  if (!measured.length) return false;
  const shown = measured.toSorted((a, b) => timeOf(b) - timeOf(a)).slice(0, MOST_STAGES).sort((a, b) => a.id - b.id);
  const total = Math.max(1, sum(measured, timeOf));
  const rows = shown.flatMap((stage) => stage.operators.map((operator, index) => ({ ...operator, stage: index === 0 && stage })));
  const columns = [
    ["Stage", ({ stage }) => stage && stageName(stage), "first"],
    ["Operator", (row) => row.name],
    ["Rows out", (row) => (row.rows ? number(row.rows) : ""), "number"],
    ["Time", (row) => (row.time_us < 500 ? "< 1 ms" : duration(row.time_us / 1000)), "number"],
    ["Share of the query", (row) => [meter(row.time_us / total), html("span", { class: "share dim" }, percent(row.time_us / total))]],
    ["Peak memory", (row) => (row.peak_memory_bytes ? bytes(row.peak_memory_bytes) : ""), "number"],
  ];
  return card("Operators", html("span", { class: "dim" }, "Time is by the clock, over all finished tasks, without waits for input. Memory is the most in one task."),
    html("div", { class: "operators" }, table(columns, rows)),
    measured.length > shown.length && note(`And ${number(measured.length - shown.length)} quicker stages.`));
}
