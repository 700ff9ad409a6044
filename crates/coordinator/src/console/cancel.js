// Cancels. Each is sent until it is answered, whatever view is open and across reloads, and a banner shows its fate.

import { Refusal, call } from "./api.js";
import { html } from "./dom.js";

const banners = document.getElementById("cancels");
const sending = new Set();

const undelivered = () => JSON.parse(sessionStorage.getItem("cancels")) ?? [];

function setUndelivered(id, isUndelivered) {
  const others = undelivered().filter((other) => other !== id);
  sessionStorage.setItem("cancels", JSON.stringify(isUndelivered ? [...others, id] : others));
}

function announce(id, fate, ...buttons) {
  const sentence = html("span", {}, "The cancel of ", html("a", { href: `#/queries/${id}` }, id), ` ${fate}`);
  return banners.appendChild(html("div", { class: "banner", role: "alert" }, sentence, buttons));
}

const dismiss = () => html("button", { class: "quiet", onclick: (event) => event.target.parentElement.remove() }, "Dismiss");

export async function cancel(id) {
  if (sending.has(id)) return;
  sending.add(id);
  setUndelivered(id, true);
  const waiting = announce(id, "has not been delivered yet. Keep this tab open.");
  try {
    const status = await call(new AbortController().signal, "DELETE", `queries/${id}`);
    setUndelivered(id, false);
    const mayBeMade = status.committing || status.state === "complete" || status.error?.code === "COMMIT_UNKNOWN";
    if (status.writes && mayBeMade) announce(id, "came too late to stop the write.", dismiss());
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    setUndelivered(id, error.code === "UNAUTHENTICATED");
    announce(id, `was refused: ${error.message}`, dismiss());
  } finally {
    sending.delete(id);
    waiting.remove();
  }
}

/** Sends again those that a reload or an expired token has interrupted. */
export const resumeCancels = () => undelivered().forEach((id) => cancel(id));
