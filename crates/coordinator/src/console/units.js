// Numbers, for people.

export const number = (value) => value.toLocaleString("en-US");

export const count = (value, noun, plural = `${noun}s`) => `${number(value)} ${value === 1 ? noun : plural}`;

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

export const brief = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** In whatever currency the prices were given. Small sums keep two digits that are not zero. */
export const money = (value) =>
  value.toLocaleString("en-US", value > 0 && value < 0.1 ? { maximumSignificantDigits: 2 } : { minimumFractionDigits: 2, maximumFractionDigits: 2 });

export const percent = (share) => `${Math.round(100 * share)}%`;

export function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, value)) / 10));
  const scaled = value / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 60_000) return `${Number((ms / 1000).toFixed(ms < 10_000 ? 2 : 1))} s`;
  const seconds = Math.round(ms / 1000);
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

/** Leaves out a last part that is zero. */
export const roundDuration = (ms) => duration(ms).replace(/ 0 \w+$/, "");

export const moment = (us) =>
  new Date(us / 1000).toLocaleString([], { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", hour12: false });

export const isLive = (query) => query.state === "queued" || query.state === "running";

export const elapsed = (query) => query.elapsed_ms ?? Math.max(0, Date.now() - query.accepted_at_us / 1000);

export const churn = ({ tasks_rerun, takeovers }) =>
  [tasks_rerun && count(tasks_rerun, "re-run"), takeovers && count(takeovers, "takeover")].filter(Boolean).join(", ");
