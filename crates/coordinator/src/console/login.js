// The browser's part in a login, for Trino's clients and for the console itself. http/login.rs lists the steps.

import { Refusal, request, token } from "./api.js";
import { card, failure, fill, html, note } from "./dom.js";

/** The id of the console's own login, where its token will be, and the view to return to. */
const PENDING = "login";
/** A coordinator that is leaving, or cannot read the store, answers without the token although it is there. */
const MOST_POLLS = 5;

function toProvider(main, label, id, beforeLeaving = () => {}) {
  const onclick = async () => {
    try {
      const { url } = await request(new AbortController().signal, "POST", `oauth2/begin/${encodeURIComponent(id)}`);
      beforeLeaving();
      location.assign(url);
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
      fill(main, failure(error));
    }
  };
  return html("div", { class: "toolbar" }, html("button", { type: "button", onclick }, label));
}

/** The button that signs the console in, if the `WWW-Authenticate` of a 401 offers a login. */
export function singleSignOn(main, challenge) {
  const [, id, path] = /#\/login\/([\w-]+)".*\/(oauth2\/token\/[\w-]+)"/.exec(challenge) ?? [];
  const remember = () => sessionStorage.setItem(PENDING, JSON.stringify({ id, path, view: location.hash }));
  return id && toProvider(main, "Use single sign-on", id, remember);
}

/** Whoever made the link gets the token, and a provider may ask nothing of a user whom it remembers. So this page asks. */
export function showLogin(main, _signal, id) {
  fill(main, html("div", { class: "sign-in" }, card("Sign in a program", null,
    note("A program asks to run queries as you. Continue only if you have just started it yourself. If somebody sent you this link, close it."),
    toProvider(main, "Continue", id))));
}

/** The address has the error after the login's id. A program that asked for the login still waits for it. */
export function showLoginFailure(main, _signal, id) {
  const message = new URLSearchParams(location.hash.split("/")[3]).get("message");
  const pending = JSON.parse(sessionStorage.getItem(PENDING));
  const href = pending?.id === id ? pending.view || "#" : `#/login/${id}`;
  fill(main, html("div", { class: "sign-in" }, card("The login has failed", null, failure({ message }), html("a", { href }, "Try again"))));
}

export async function showSignedIn(main, signal, id) {
  const pending = JSON.parse(sessionStorage.getItem(PENDING));
  if (!pending || pending.id !== id) {
    return fill(main, html("div", { class: "sign-in" }, card("Signed in", null, note("Your program carries on. You can close this tab."))));
  }
  let answer = {};
  for (let polls = 0; polls < MOST_POLLS && !answer.token; polls++) answer = await request(signal, "GET", pending.path);
  if (answer.token) token.set(answer.token);
  sessionStorage.removeItem(PENDING);
  await fetch(pending.path, { method: "DELETE" }).catch(() => {});
  location.replace(pending.view || "#");
}
