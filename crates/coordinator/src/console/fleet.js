// The fleet by pool and state, as this coordinator sees it.

import { call, poll } from "./api.js";
import { badge, card, figures, html, note, refill, table } from "./dom.js";
import { bytes, count, number, sum } from "./units.js";

/** Most worrying first. */
const STATES = ["suspect", "draining", "active", "gone"];
/** Rows of all pools together, and of each at least. Every worker has a tile. */
const [MOST_LISTED, LEAST_LISTED] = [50, 5];

const isPresent = (node) => node.state !== "gone";
const rate = (workers) => `${bytes(sum(workers, (worker) => worker.savingPerSecond))}/s`;

const WORKER_COLUMNS = [
  ["Worker", (node) => node.id, "id"],
  ["State", (node) => badge(node.state)],
  ["Set aside because", (node) => node.set_aside?.message ?? ""],
  ["Address", (node) => node.url, "dim"],
  ["Slots", (node) => node.slots, "number"],
  ["Memory", (node) => bytes(node.memory_bytes), "number"],
  ["Unsaved", (node) => (isPresent(node) ? bytes(node.unsaved_bytes) : ""), "number"],
  ["Saving", (node) => (isPresent(node) ? rate([node]) : ""), "number"],
  ["Saved so far", (node) => bytes(node.saved_bytes), "number"],
];

const COORDINATOR_COLUMNS = [
  ["Coordinator", (node) => node.id, "id"],
  ["State", (node) => badge(node.state)],
  ["Address", (node) => node.url, "dim"],
  ["Machine", (node) => (node.stable ? "stable" : "reclaimable")],
  ["Engine version", (node) => node.engine_version, "number"],
];

function byState(nodes) {
  const counts = STATES.map((state) => [nodes.filter((node) => node.state === state).length, state]);
  return counts.filter(([times]) => times).map((words) => words.join(" ")).join(" · ");
}

function summary(workers, coordinators) {
  const [present, active] = [workers.filter(isPresent), workers.filter((node) => node.state === "active")];
  return figures(
    ["Workers", number(present.length), byState(workers)],
    ["Slots", number(sum(active, (node) => node.slots)), `${bytes(sum(active, (node) => node.memory_bytes))} of memory`],
    ["Coordinators", coordinators.filter(isPresent).length, byState(coordinators)],
    ["Unsaved", bytes(sum(present, (node) => node.unsaved_bytes)), "outputs that only a worker holds"],
    ["Recovery traffic", rate(present), `${rate(present.filter((node) => node.state === "draining"))} of it from drains`],
  );
}

export function sharedFault({ message }) {
  return card("A fault that the workers share", badge("failed"), note(`${message}. None is set aside for it.`));
}

function pool([name, workers], _, all) {
  const listed = Math.max(LEAST_LISTED, Math.floor(MOST_LISTED / all.length), workers.filter((node) => node.set_aside).length);
  const unsaved = bytes(sum(workers.filter(isPresent), (node) => node.unsaved_bytes));
  return card(`Pool ${name}`, html("span", { class: "dim" }, `${byState(workers)} · ${unsaved} unsaved · saving ${rate(workers)}`),
    html("div", { class: "tiles" }, workers.map(({ id, state }) => html("i", { class: state, title: `${id}: ${state}` }))),
    table(WORKER_COLUMNS, workers.slice(0, listed)),
    workers.length > listed && note(`And ${count(workers.length - listed, "more worker")}.`));
}

export async function showFleet(main, signal) {
  let before = { at: 0, saved: new Map() };
  await poll(signal, async () => {
    const { nodes, shared_faults } = await call(signal, "GET", "cluster");
    nodes.sort((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || a.id.localeCompare(b.id));
    const { worker: workers = [], coordinator: coordinators = [] } = Object.groupBy(nodes, (node) => node.role);
    const seconds = (performance.now() - before.at) / 1000;
    for (const worker of workers) {
      worker.savingPerSecond = Math.max(0, worker.saved_bytes - (before.saved.get(worker.id) ?? worker.saved_bytes)) / seconds;
    }
    before = { at: performance.now(), saved: new Map(workers.map((worker) => [worker.id, worker.saved_bytes])) };
    const pools = [...Map.groupBy(workers, (worker) => worker.pool)].sort(([a], [b]) => a.localeCompare(b));
    refill(main, summary(workers, coordinators), shared_faults.map(sharedFault), pools.map(pool), card("Coordinators", null, table(COORDINATOR_COLUMNS, coordinators)));
    return true;
  });
}
