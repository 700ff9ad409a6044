// A small chart of some figures over one period.

import { card, html, note, svg } from "./dom.js";
import { roundDuration } from "./units.js";

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [410, 130, 76, 406, 8, 110];

/** The least round number that is not below `value` and has a round half. `base` is 1024 for bytes. */
function roundUp(value, base) {
  const unit = base ** Math.floor(Math.log(value) / Math.log(base));
  const power = unit * 10 ** Math.floor(Math.log10(value / unit));
  return power * ([1, 2, 4, 6, 8].find((digit) => digit * power >= value) ?? 10);
}

/** Splits the points wherever a step is missing, so that no line is drawn across what is not known. */
function runs(points) {
  const all = [];
  points.forEach((point, index) => (points[index - 1]?.ago === point.ago + 1 ? all.at(-1).push(point) : all.push([point])));
  return all;
}

/**
 * Each series is `{name, value, color, shape}`: `value` takes a step, and gives `null` for none. `shape` is "line",
 * "dashed", "area" or "bars". `least` is the lowest that the top of the axis may be.
 */
export function chart(period, { title, scope, about, format, least = 2, base = 10, series }) {
  const places = period.seconds / period.step_seconds;
  const stepWidth = (RIGHT - LEFT) / places;
  const left = (ago) => RIGHT - (ago + 1) * stepWidth;
  const pointsOf = ({ value }) => period.steps.map((step) => ({ ago: step.steps_ago, value: value(step) })).filter((point) => point.value != null);
  const top = roundUp(Math.max(least, ...series.flatMap(pointsOf).map((point) => point.value)), base);
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / top;
  const trace = (run) => run.map(({ ago, value }) => `${left(ago)},${y(value)} ${left(ago - 1)},${y(value)}`).join(" ");
  const path = (kind, parts) => svg("path", { class: kind, d: parts.join("") });

  function draw(one, index) {
    const points = pointsOf(one);
    const barWidth = stepWidth / series.length;
    const bar = ({ ago, value }) => `M${left(ago) + index * barWidth},${BOTTOM}V${y(value)}h${Math.max(2, barWidth)}V${BOTTOM}z`;
    return svg("g", { style: `color: var(--${one.color})`, "data-series": one.name },
      one.shape === "area" && path("area", runs(points).map((run) => `M${left(run[0].ago)},${BOTTOM} ${trace(run)}V${BOTTOM}z`)),
      one.shape === "bars"
        ? path("bars", points.filter((point) => point.value > 0).map(bar))
        : path(one.shape === "dashed" ? "line dashed" : "line", runs(points).map((run) => `M${trace(run)}`)));
  }

  const band = (kind, from, to, ...children) => svg("rect", { class: kind, x: from, y: TOP, width: to - from, height: BOTTOM - TOP }, children);
  const ago = (seconds) => (seconds ? `${roundDuration(1000 * seconds)} ago` : "now");
  const readings = (step) => series.filter(({ value }) => value(step) != null).map(({ name, value }) => `${name}: ${format(value(step))}`);
  const key = ({ name, color }) => html("span", {}, html("i", { class: "swatch", style: `color: var(--${color})` }), name);

  return card(title, html("span", { class: "dim" }, scope),
    html("div", { class: "legend" }, series.map(key)),
    svg("svg", { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
      band("unseen", LEFT, left(period.steps[0]?.steps_ago ?? -1)),
      [0, top / 2, top].map((value) => [
        svg("path", { class: "rule", d: `M${LEFT},${y(value)}H${RIGHT}` }),
        svg("text", { class: "dim", x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, format(value))]),
      [[1, "start"], [0.5, "middle"], [0, "end"]].map(([part, anchor]) =>
        svg("text", { class: "dim", x: RIGHT - part * (RIGHT - LEFT), y: HEIGHT - 4, "text-anchor": anchor }, ago(part * period.seconds))),
      series.map(draw),
      period.steps.map((step) => band("step", left(step.steps_ago), left(step.steps_ago - 1),
        svg("title", {}, [ago(step.steps_ago * period.step_seconds), ...readings(step)].join("\n"))))),
    note(about));
}
