// The stage graph. Data flows from left to right.

import { html, svg } from "./dom.js";
import { brief, bytes, count } from "./units.js";

const [WIDTH, HEIGHT, GAP_X, GAP_Y] = [160, 74, 30, 14];
const LABEL_CHARACTERS = 20;
/** A wide graph shrinks this far to fit, and then scrolls. */
const SMALLEST_SCALE = 0.75;
const COLOURS = 6;

export const stageColour = (id) => `var(--stage-${id % COLOURS})`;

export const stageName = ({ id, label }) => [html("i", { class: "swatch", style: `background: ${stageColour(id)}` }), `${id}  ${label}`];

/** Puts each stage just left of its first consumer, and as nearly level with it as there is room for. */
function layOut(stages) {
  const [positions, taken] = [new Map(), []];
  const steps = new Map(stages.map((stage) => [stage.id, 0]));
  // A stage's inputs have lower numbers, so this order sees every consumer before its inputs.
  for (const { id, inputs } of stages.toReversed()) {
    for (const input of inputs) steps.set(input, Math.max(steps.get(input), steps.get(id) + 1));
  }
  const columns = Math.max(...steps.values()) + 1;
  const depths = new Map();
  for (const { id, inputs } of stages) depths.set(id, 1 + Math.max(0, ...inputs.map((input) => depths.get(input))));
  // The longest chain chooses first, so that it runs straight.
  for (const { id } of stages.toSorted((a, b) => steps.get(a.id) - steps.get(b.id) || depths.get(b.id) - depths.get(a.id))) {
    const column = columns - 1 - steps.get(id);
    const consumer = stages.find((stage) => stage.inputs.includes(id));
    let row = consumer ? positions.get(consumer.id).row : 0;
    while ((taken[column] ??= new Set()).has(row)) row += 1;
    taken[column].add(row);
    positions.set(id, { row, x: column * (WIDTH + GAP_X), y: row * (HEIGHT + GAP_Y) });
  }
  return positions;
}

function edge(from, to) {
  const [x1, y1, x2, y2] = [from.x + WIDTH, from.y + HEIGHT / 2, to.x, to.y + HEIGHT / 2];
  const bend = x2 - GAP_X;
  return svg("path", { class: "edge", d: `M${x1} ${y1}H${bend}C${bend + GAP_X / 2} ${y1} ${bend + GAP_X / 4} ${y2} ${x2 - 6} ${y2}h6m-5 -3l5 3l-5 3` });
}

function box(stage, { x, y }) {
  const label = stage.label.length > LABEL_CHARACTERS ? `${stage.label.slice(0, LABEL_CHARACTERS - 1)}…` : stage.label;
  const done = stage.tasks ? stage.tasks_finished / stage.tasks : 1;
  return svg("g", { class: "stage", transform: `translate(${x} ${y})` },
    svg("title", {}, `Stage ${stage.id}: ${stage.label}`),
    svg("rect", { class: "box", width: WIDTH, height: HEIGHT, rx: 8 }),
    svg("text", { class: "name", x: 12, y: 21 }, svg("tspan", { class: "dim" }, `${stage.id} `), label),
    svg("text", { class: "dim", x: 12, y: 38 }, count(stage.tasks, "task"),
      stage.tasks_rerun > 0 && svg("tspan", { class: "churn" }, ` · ${stage.tasks_rerun} re-run`)),
    svg("text", { class: "dim", x: 12, y: 53 }, `${brief(stage.rows)} rows · ${bytes(stage.bytes)}`),
    svg("rect", { class: "track", x: 12, y: 61, width: WIDTH - 24, height: 4, rx: 2 }),
    svg("rect", { x: 12, y: 61, width: (WIDTH - 24) * done, height: 4, rx: 2, fill: stageColour(stage.id) }));
}

export function stageGraph(stages) {
  const positions = layOut(stages);
  const extent = (axis) => Math.max(...[...positions.values()].map((position) => position[axis]));
  const [width, height] = [extent("x") + WIDTH + 2, extent("y") + HEIGHT + 2];
  const style = `width: clamp(${width * SMALLEST_SCALE}px, 100%, ${width}px)`;
  return html("div", { class: "scroll graph" },
    svg("svg", { style, viewBox: `-1 -1 ${width} ${height}`, role: "img", "aria-label": "Stage graph" },
      stages.flatMap((stage) => stage.inputs.map((input) => edge(positions.get(input), positions.get(stage.id)))),
      stages.map((stage) => box(stage, positions.get(stage.id)))));
}
