// The last statement that this tab has sent. It outlives a reload, so that no write is repeated or lost from view by accident.

import { Refusal, freshId } from "./api.js";
import { isLive } from "./units.js";

/** `{ id, sql, status }`, or null. The status is the latest seen, and is missing until a coordinator has answered. */
export const lastStatement = () => JSON.parse(sessionStorage.getItem("statement"));

/** Gives false if the text does not fit into the few megabytes that a tab may store. */
function tryToStore(key, text) {
  try {
    sessionStorage.setItem(key, text);
    return true;
  } catch {
    sessionStorage.removeItem(key);
    return false;
  }
}

export const draft = () => sessionStorage.getItem("draft") ?? "";

export const saveDraft = (text) => tryToStore("draft", text);

/** The draft makes room for it if need be. */
export function remember(statement) {
  const text = JSON.stringify(statement);
  if (tryToStore("statement", text)) return;
  sessionStorage.removeItem("draft");
  if (!tryToStore("statement", text)) throw new Refusal({ code: "TOO_LARGE", message: "The SQL is too large for the console.", retryable: false });
}

export const isLiveRead = (statement) => !!statement?.status && isLive(statement.status) && !statement.status.writes;

/** A statement that has had no answer keeps its id, so that it runs once however often it is sent. */
export function statementFor(sql) {
  const last = lastStatement();
  return last?.sql === sql && !last.status ? last : { id: freshId("web-"), sql };
}

/** Why the user must confirm that they want to send this SQL after the last statement, or null. */
export function reasonToConfirm(sql) {
  const last = lastStatement();
  if (!last) return null;
  const { status } = last;
  if (!status) return last.sql === sql ? null : "The last statement has had no answer yet, and may still take effect.";
  if (!status.writes) return isLive(status) ? "The last query is still running, and goes on unless you cancel it." : null;
  if (isLive(status)) return "The last write has been accepted, and goes on unless you cancel it.";
  if (last.sql !== sql) return null;
  if (status.error?.code === "COMMIT_UNKNOWN") return "This write may have been made already.";
  return status.state === "complete" ? "This write has been made already." : null;
}
