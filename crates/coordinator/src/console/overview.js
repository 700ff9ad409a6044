// The first page: what an operator runs a spot fleet by, over time. The coordinator has added it all up.

import { call, poll } from "./api.js";
import { chart } from "./chart.js";
import { figures, html, note, refill } from "./dom.js";
import { sharedFault } from "./fleet.js";
import { brief, bytes, count, duration, money, number, percent, roundDuration } from "./units.js";

/** In the order of the coordinator's periods. */
const PERIODS = [["minutes", "10 minutes"], ["hour", "Hour"], ["day", "Day"]];
const [FLEET, OWN] = ["whole fleet", "this coordinator's queries only"];
const SATURATED = 0.9;
const REFRESH_MS = 3000;

const rate = (value) => `${bytes(value)}/s`;
const time = (ms) => (ms == null ? "–" : duration(ms));
const series = (name, value, color, shape) => ({ name, color, shape, value: typeof value === "string" ? (step) => step[value] : value });
const backlog = (lane) => (step) => (step.observed_seconds ? 1000 * step[`${lane}_backlog_s`] : null);
const hourly = (cost) => (step) => (step.observed_seconds ? (3600 * step[cost]) / step.observed_seconds : null);
const storeWhile = (state) => (step) => (step[state] >= 0.5 ? step.store_bytes_per_s : null);

const latency = (name, key, color, stepSeconds) => ({
  title: `${name}, p95`, scope: OWN, format: roundDuration, least: 100,
  about: `Acceptance to completion, in steps of ${roundDuration(1000 * stepSeconds)}.`,
  series: [series("p95", (step) => step[key].p95_ms, color)],
});

const charts = ({ total, step_seconds }) => [
  {
    title: "Slots", scope: FLEET, format: brief,
    about: "A slot is a core. It is busy while it has a task.",
    series: [series("Busy", "busy_slots", "busy", "area"), series("All", "slots", "dim", "dashed")],
  },
  {
    title: "Tasks waiting", scope: FLEET, format: brief,
    about: "Sent to a worker that has no slot free.",
    series: [series("Tasks", "waiting_tasks", "takeover", "area")],
  },
  {
    title: "Queue", scope: FLEET, format: roundDuration, least: 1000,
    about: "How long the accepted work will take, at the pace of late.",
    series: [series("Dashboards", backlog("dashboard"), "accent"), series("Ad hoc", backlog("adhoc"), "busy"), series("Long", backlog("long"), "takeover")],
  },
  latency("Dashboards", "dashboard", "accent", step_seconds),
  latency("Ad hoc", "adhoc", "busy", step_seconds),
  {
    title: "Queries", scope: OWN, format: brief,
    about: `${number(total.dashboard.complete + total.adhoc.complete)} completed and ${number(total.failed)} failed. ${count(total.refused, "submission")} refused for load.`,
    series: [series("Queued or running", "live_queries", "busy", "area"), series("Refused", "refused", "takeover", "bars"), series("Failed", "failed", "bad", "bars")],
  },
  {
    title: "Workers", scope: FLEET, format: brief,
    about: "Those that take tasks, and those that the work calls for.",
    series: [series("Active", "workers", "accent", "area"), series("Wanted", "wanted_workers", "takeover", "dashed")],
  },
  {
    title: "Reclaims", scope: FLEET, format: brief,
    about: "A loss is a worker that went without finishing a drain. Scaling in gives notices too.",
    series: [series("Notices", "notices", "churn-fill", "bars"), series("Losses", "losses", "bad", "bars")],
  },
  {
    title: "Recovery traffic", scope: FLEET, format: rate, least: 2048, base: 1024,
    about: "Outputs saved to the store, so that a loss costs less.",
    series: [series("All saving", "saved_bytes_per_s", "busy", "area"), series("By drains", "drained_bytes_per_s", "churn-fill")],
  },
  {
    title: "Store", scope: FLEET, format: rate, least: 2048, base: 1024,
    about: `At its limit ${percent(total.store_is_limit)} of the time, and failing ${percent(total.store_is_failing)}. ${count(total.store_failures, "request")} of this coordinator failed.`,
    series: [
      series("Tasks' traffic", "store_bytes_per_s", "busy", "area"),
      series("At its limit", storeWhile("store_is_limit"), "takeover", "area"),
      series("Failing", storeWhile("store_is_failing"), "bad", "area"),
    ],
  },
  {
    title: "Unsaved", scope: FLEET, format: bytes, least: 2048, base: 1024,
    about: "Outputs that only a worker holds, and that a loss may cost.",
    series: [series("Unsaved", "unsaved_bytes", "takeover", "area")],
  },
  {
    title: "Cost per hour", scope: FLEET, format: money, least: 0.02,
    about: "Workers' cores, busy or idle, at the prices that this coordinator was given.",
    series: [series("Spent", hourly("cost"), "accent", "area"), series("On demand", hourly("cost_on_demand"), "dim", "dashed")],
  },
];

function load(now, total) {
  if (!now.slots) return ["Busy slots now", "No workers", `${count(Math.ceil(now.live_queries), "query", "queries")} waiting here`, "bad"];
  const share = now.busy_slots / now.slots;
  const detail = `${brief(now.busy_slots)} of ${brief(now.slots)}; ${percent(total.busy_slots / total.slots || 0)} over the period`;
  return ["Busy slots now", percent(share), share >= SATURATED ? `saturated: ${detail}` : detail];
}

function storeHealth(now) {
  if (now.store_is_failing > 0) return ["Store now", "Failing", "for all workers that tried it", "bad"];
  if (now.store_failures > 0) return ["Store now", "Errors", `${count(now.store_failures, "request")} of this coordinator failed`, "bad"];
  return ["Store now", now.store_is_limit >= 0.5 ? "At its limit" : "No fault seen", rate(now.store_bytes_per_s)];
}

function summary(now, { total }) {
  const longest = Math.max(now.dashboard_backlog_s, now.adhoc_backlog_s, now.long_backlog_s);
  return figures(
    load(now, total),
    ["Queue now", now.slots ? duration(1000 * longest) : "–", `of work; ${count(Math.round(now.waiting_tasks), "task")} waiting`],
    storeHealth(now),
    ["Reclaims", count(total.notices, "notice"), count(total.losses, "loss", "losses"), total.notices + total.losses ? "churn" : ""],
    ["Dashboards' p95", time(total.dashboard.p95_ms), `ad hoc ${time(total.adhoc.p95_ms)}; this coordinator's only`],
    ["Spent on workers", money(total.cost), `${money(total.cost_on_demand)} on demand`],
  );
}

export async function showOverview(main, signal, name) {
  const chosen = Math.max(0, PERIODS.findIndex(([it]) => it === name));
  const links = PERIODS.map(([it, label], index) => html("a", { href: `#/overview/${it}`, class: index === chosen && "current" }, label));
  await poll(signal, async () => {
    const { coordinator, peers, shared_faults, periods } = await call(signal, "GET", "cluster/trends");
    const [period, now] = [periods[chosen], periods[0].steps.findLast((step) => step.observed_seconds)];
    if (!now || !period.total.observed_seconds) {
      refill(main, note("This coordinator has no figures yet."));
      return true;
    }
    const seen = `As seen by ${coordinator}${peers ? `, one of ${peers + 1} coordinators,` : ""} for ${duration(1000 * Math.round(period.total.observed_seconds))}`;
    refill(main,
      html("div", { class: "title overview" }, html("h1", {}, "Overview"), html("span", { class: "dim" }, seen), html("span", { class: "periods" }, links)),
      shared_faults.map(sharedFault),
      summary(now, period),
      html("div", { class: "charts" }, charts(period).map((one) => chart(period, one))));
    return true;
  }, REFRESH_MS);
}
