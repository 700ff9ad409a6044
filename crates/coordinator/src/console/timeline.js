// Attempts over time, a row for each worker, with what happened to the workers and to the owner.
// A bar starts when its attempt is sent, so it includes any time in the worker's queue.

import { html, note, svg } from "./dom.js";
import { stageColour } from "./stages.js";
import { count, duration, sum } from "./units.js";

const [LEFT, RIGHT, TOP, ROW_PADDING] = [132, 16, 40, 7];
const MOST_WORKERS = 40;

/** For each kind of mark on a worker: its name and its shape. */
const SIGNS = {
  notice: ["notice", "M0 -6L6.5 5H-6.5Z"],
  drained: ["drained", "M0 -6L6 0L0 6L-6 0Z"],
  suspected: ["suspected", "M-4.5 0a4.5 4.5 0 1 0 9 0a4.5 4.5 0 1 0 -9 0"],
  lost: ["lost", "M-6 -4l2 -2l4 4l4 -4l2 2l-4 4l4 4l-2 2l-4 -4l-4 4l-2 -2l4 -4Z"],
};

const sign = (kind, x, y, ...children) => svg("path", { class: `sign ${kind}`, d: SIGNS[kind][1], transform: `translate(${x} ${y})` }, children);

export function legend() {
  const icon = (shape) => svg("svg", { width: 16, height: 16 }, shape);
  const bar = (kind) => icon(svg("rect", { class: `attempt ${kind}`, x: 1, y: 4, width: 14, height: 8, rx: 2 }));
  const items = [
    [[0, 1, 2].map((stage) => icon(svg("rect", { x: 1, y: 4, width: 14, height: 8, rx: 2, fill: stageColour(stage) }))), "task, by stage"],
    [bar("rerun"), "rebuild or re-run"],
    [bar("wasted"), "wasted"],
    ...Object.entries(SIGNS).map(([kind, [name]]) => [icon(sign(kind, 8, 8)), name]),
  ];
  return html("div", { class: "legend" }, items.map((item) => html("span", {}, item)));
}

/** Workers that something happened to come first when there is no room for all. */
function chooseWorkers(attempts, marks) {
  const marked = marks.filter((mark) => mark.kind in SIGNS && mark.node).map((mark) => mark.node);
  const all = [...new Set([...marked, ...attempts.map((attempt) => attempt.worker)])];
  return { shown: all.slice(0, MOST_WORKERS).sort(), hidden: Math.max(0, all.length - MOST_WORKERS) };
}

/** Attempts that overlap in time go in separate lanes. */
function intoLanes(attempts) {
  const lanes = [];
  for (const attempt of attempts.toSorted((a, b) => a.started_ms - b.started_ms)) {
    const lane = lanes.find((other) => other.at(-1).ended_ms <= attempt.started_ms);
    lane ? lane.push(attempt) : lanes.push([attempt]);
  }
  return lanes;
}

function attemptBar({ id, rerun, started_ms, ended_ms, end }, x, y, height) {
  const kind = !["won", "running"].includes(end) ? "wasted" : rerun ? "rerun" : end;
  const width = Math.max(1.5, x(ended_ms) - x(started_ms) - 1);
  return svg("rect", { class: `attempt ${kind}`, x: x(started_ms), y, width, height, rx: 2, fill: stageColour(id.task.stage) },
    svg("title", {}, `Stage ${id.task.stage}, task ${id.task.index}${rerun ? " (again)" : ""}: ${end}, ${duration(ended_ms - started_ms)}`));
}

function workerRow(worker, lanes, marks, x, { top, height, laneHeight, width }) {
  const middle = top + height / 2;
  const goneAt = marks.find((mark) => mark.kind === "lost" || mark.kind === "drained")?.at_ms;
  const noticeAt = marks.find((mark) => mark.kind === "notice")?.at_ms;
  const band = (kind, from, to) => svg("rect", { class: kind, x: x(from), y: top, height, width: Math.max(0, (to == null ? width : x(to)) - x(from)) });
  return svg("g", { class: "worker" },
    noticeAt != null && band("draining", noticeAt, goneAt),
    goneAt != null && band("absent", goneAt),
    svg("path", { class: "rule", d: `M0 ${top}H${width}` }),
    svg("text", { class: `id ${goneAt == null ? "" : "dim"}`, y: middle + 4 }, worker),
    lanes.map((lane, index) => lane.map((attempt) => attemptBar(attempt, x, top + ROW_PADDING + index * laneHeight, laneHeight - 1))),
    marks.map(({ kind, at_ms }) => sign(kind, x(at_ms), middle, svg("title", {}, `${SIGNS[kind][0]} at ${duration(at_ms)}`))));
}

function ticks(endMs, x, height) {
  const magnitude = 10 ** Math.floor(Math.log10(endMs / 8));
  const step = Math.max(1, [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => endMs / size <= 10));
  return Array.from({ length: Math.floor(endMs / step) + 1 }, (_, index) => [
    svg("path", { class: "rule faint", d: `M${x(index * step)} ${TOP - 4}V${height}` }),
    svg("text", { class: "dim", x: x(index * step), y: TOP - 9, "text-anchor": "middle" }, index ? duration(index * step) : "0"),
  ]);
}

/** A takeover, a rollback or a restart concerns every worker. */
function milestone({ kind, at_ms, node }, x, width, height) {
  const isLate = x(at_ms) > width * 0.75;
  return svg("g", { class: `milestone ${kind}` },
    svg("path", { d: `M${x(at_ms)} 2V${height}` }),
    svg("text", { x: x(at_ms) + (isLate ? -6 : 6), y: 12, "text-anchor": isLate ? "end" : "start" },
      kind === "takeover" && node ? `takeover by ${node}` : kind));
}

export function timeline({ attempts, marks }, elapsedMs, pageWidth) {
  const width = Math.max(640, pageWidth - 2 * (24 + 17));
  const endMs = attempts.reduce((end, attempt) => Math.max(end, attempt.ended_ms), Math.max(1, elapsedMs));
  const x = (ms) => LEFT + ((width - LEFT - RIGHT) * Math.min(ms, endMs)) / endMs;
  const { shown, hidden } = chooseWorkers(attempts, marks);
  const lanes = shown.map((worker) => intoLanes(attempts.filter((attempt) => attempt.worker === worker)));
  const laneHeight = Math.max(3, Math.min(14, Math.floor(260 / sum(lanes, (some) => some.length))));

  let top = TOP;
  const rows = shown.map((worker, index) => {
    const height = Math.max(14, lanes[index].length * laneHeight) + 2 * ROW_PADDING;
    const own = marks.filter((mark) => mark.node === worker && mark.kind in SIGNS);
    top += height;
    return workerRow(worker, lanes[index], own, x, { top: top - height, height, laneHeight, width });
  });
  const milestones = marks.filter((mark) => !(mark.kind in SIGNS)).map((mark) => milestone(mark, x, width, top));
  return [
    html("div", { class: "scroll timeline" },
      svg("svg", { width, height: top, role: "img", "aria-label": "Timeline of tasks by worker" }, ticks(endMs, x, top), rows, milestones)),
    hidden > 0 && note(`${count(hidden, "more worker")} had tasks too.`),
    marks.some((mark) => mark.kind === "takeover") && note("Tasks from before the takeover are not drawn. The new owner adopted their outputs."),
  ];
}
