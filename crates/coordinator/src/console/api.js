// The public HTTP interface. Every request in it may be repeated, so one that gets no definite answer is.

const RETRY_MS = 1000;
const TIMEOUT_MS = 30_000;

/** Reports "reachable"; "unreachable", whose detail is the reason, if any; and "unauthenticated", whose detail is the challenge. */
export const events = new EventTarget();

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.removeItem("token"),
};

export class Refusal extends Error {
  constructor({ code, message, retryable }) {
    super(message);
    Object.assign(this, { code, retryable });
  }
}

/** `crypto.randomUUID` exists only under TLS. */
export const freshId = (prefix) =>
  prefix + [...crypto.getRandomValues(new Uint8Array(8))].map((byte) => byte.toString(16).padStart(2, "0")).join("");

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export const call = (signal, method, path, ...more) => request(signal, method, `v1/${path}`, ...more);

/** Throws a `Refusal`, or the reason of `signal` once the view that asked has been left. */
export async function request(signal, method, path, body, parse = (text) => JSON.parse(text)) {
  const headers = token.get() ? { Authorization: `Bearer ${token.get()}` } : {};
  for (;;) {
    const options = { method, headers, body: JSON.stringify(body), signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]) };
    const reply = await fetch(path, options)
      .then(async (response) => ({ status: response.status, headers: response.headers, text: await response.text() }))
      .catch(() => null);
    signal.throwIfAborted();
    const isBusy = !reply || [429, 502, 503, 504].includes(reply.status);
    const kind = reply?.status === 401 ? "unauthenticated" : isBusy ? "unreachable" : "reachable";
    const detail = reply && (isBusy ? refusalIn(reply).message : reply.headers.get("WWW-Authenticate"));
    events.dispatchEvent(new CustomEvent(kind, { detail }));
    if (isBusy) await pause(RETRY_MS);
    else if (reply.status >= 400) throw refusalIn(reply);
    else if (reply.status !== 202) return parse(reply.text, reply.headers);
  }
}

/** Gives a function that fetches a query's pages. A restored cluster has another id, and may have put other rows into them. */
export function pagesOf(signal, id, parse = JSON.parse) {
  const message = "The cluster was restored while this result was being read. Reload it.";
  let first;
  return (index) => call(signal, "GET", `queries/${id}/pages/${index}`, undefined, (text, headers) => {
    const cluster = headers.get("Holdfast-Cluster");
    first ??= cluster;
    if (cluster && cluster !== first) throw new Refusal({ code: "OUTPUT_LOST", message, retryable: true });
    return parse(text);
  });
}

/** An answer in any other form is a proxy's, which says nothing of what the coordinator did. */
function refusalIn({ status, text }) {
  try {
    const { error } = JSON.parse(text);
    if (typeof error.code === "string" && typeof error.retryable === "boolean") return new Refusal(error);
  } catch {
    // It is no JSON, or has no error.
  }
  return new Refusal({ code: `HTTP ${status}`, message: "This answer is not from a coordinator.", retryable: true });
}

/** Calls `refresh` again and again, for as long as it returns true. */
export async function poll(signal, refresh, everyMs = 1000) {
  while (await refresh()) {
    do await pause(everyMs);
    while (document.hidden && !signal.aborted);
  }
}
