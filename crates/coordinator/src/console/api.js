// The public HTTP interface. Every request in it may be repeated, so one that gets no definite answer is.

const RETRY_MS = 1000;
const TIMEOUT_MS = 30_000;

/** Reports "reachable", "unreachable" and "unauthenticated", whose detail is the challenge. */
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

export const call = (signal, method, path, body) => request(signal, method, `v1/${path}`, body);

/** Throws a `Refusal`, or the reason of `signal` once the view that asked has been left. */
export async function request(signal, method, path, body) {
  const headers = token.get() ? { Authorization: `Bearer ${token.get()}` } : {};
  for (;;) {
    const options = { method, headers, body: JSON.stringify(body), signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]) };
    const reply = await fetch(path, options)
      .then(async (response) => ({ status: response.status, headers: response.headers, text: await response.text() }))
      .catch(() => null);
    signal.throwIfAborted();
    const isBusy = !reply || [429, 502, 503, 504].includes(reply.status);
    const kind = reply?.status === 401 ? "unauthenticated" : isBusy ? "unreachable" : "reachable";
    events.dispatchEvent(new CustomEvent(kind, { detail: reply?.headers.get("WWW-Authenticate") }));
    if (isBusy) await pause(RETRY_MS);
    else if (reply.status >= 400) throw new Refusal(JSON.parse(reply.text).error);
    else if (reply.status !== 202) return JSON.parse(reply.text, keepDigits);
  }
}

/** A JavaScript number would round a large `bigint`, so that one is kept as it was written. */
function keepDigits(_key, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && context ? JSON.rawJSON(context.source) : value;
}

/** Calls `refresh` again and again, for as long as it returns true. */
export async function poll(signal, refresh, everyMs = 1000) {
  while (await refresh()) {
    do await pause(everyMs);
    while (document.hidden && !signal.aborted);
  }
}
