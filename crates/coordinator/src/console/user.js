// Who is signed in. What a tab has stored belongs to one user: it outlives that user's token, and no other user sees it.

import { call, token } from "./api.js";

/** The token that the stored user is known to have. */
let identified = null;

/** Drops what the tab has stored. The reload drops what it shows, and stops its requests. */
export function signOut(nextToken) {
  sessionStorage.clear();
  if (nextToken) token.set(nextToken);
  location.reload();
  return new Promise(() => {});
}

/** Gives the name of the token's user, or null without a token. It must return before anything stored is shown or sent. */
export async function identify(signal) {
  const current = token.get();
  // A stored user shows that the cluster wants a token, so this call then leads to the form that asks for one.
  if (!current && !sessionStorage.getItem("user")) return null;
  if (!current || current !== identified) {
    const { name } = await call(signal, "GET", "user");
    if ((sessionStorage.getItem("user") ?? name) !== name) await signOut(current);
    sessionStorage.setItem("user", name);
    identified = current;
  }
  return sessionStorage.getItem("user");
}
