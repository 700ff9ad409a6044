// Chooses the view from the address, and asks for a token when the coordinator wants one.

import { Refusal, events, token } from "./api.js";
import { resumeCancels } from "./cancel.js";
import { card, failure, fill, html, note } from "./dom.js";
import { showEditor } from "./editor.js";
import { showFleet } from "./fleet.js";
import { showHistory } from "./history.js";
import { showLogin, showLoginFailure, showSignedIn, singleSignOn } from "./login.js";
import { showOverview } from "./overview.js";
import { showQueries } from "./queries.js";
import { showQuery } from "./query.js";
import { identify, signOut } from "./user.js";

const LOGIN_VIEWS = { login: showLogin, "login-failed": showLoginFailure, "signed-in": showSignedIn };
const VIEWS = { overview: showOverview, history: showHistory, editor: showEditor, fleet: showFleet, ...LOGIN_VIEWS };

const main = document.querySelector("main");
const connection = document.getElementById("connection");
const [user, signOutButton, cancels] = ["user", "sign-out", "cancels"].map((id) => document.getElementById(id));
let current = new AbortController();

async function resumeUser(signal) {
  fill(user, await identify(signal));
  cancels.hidden = false;
  resumeCancels();
}

async function route() {
  current.abort();
  const { signal } = (current = new AbortController());
  const [, section = "overview", id] = location.hash.split("/");
  for (const link of document.querySelectorAll("nav a")) link.classList.toggle("current", link.hash === `#/${section}`);
  signOutButton.hidden = !token.get();
  const show = VIEWS[section] ?? (id ? showQuery : showQueries);
  fill(main);
  try {
    // The steps of a login need no token, and show nothing that is stored.
    if (!LOGIN_VIEWS[section]) await resumeUser(signal);
    await show(main, signal, id);
  } catch (error) {
    if (signal.aborted) return;
    if (!(error instanceof Refusal)) throw error;
    // The first page is not for everybody.
    if (!location.hash && error.code === "PERMISSION_DENIED") return location.replace("#/queries");
    fill(main, failure(error));
  }
}

function askForToken({ detail: challenge }) {
  current.abort();
  const wasRefused = token.get() !== null;
  token.forget();
  signOutButton.hidden = cancels.hidden = true;
  fill(user);
  const input = html("input", { type: "password", "aria-label": "Token", placeholder: "Token", required: "", pattern: "[ -~]+" });
  const onsubmit = (event) => {
    event.preventDefault();
    token.set(input.value.trim());
    route();
  };
  fill(main, html("form", { class: "sign-in", onsubmit }, card("Sign in", null,
    note(wasRefused ? "That token belongs to no user, or has expired." : "This cluster needs your token. It is kept until this tab closes."),
    singleSignOn(main, challenge),
    html("div", { class: "toolbar" }, input, html("button", {}, "Sign in")))));
  input.focus();
}

signOutButton.onclick = () => signOut();
events.addEventListener("unauthenticated", askForToken);
events.addEventListener("unreachable", ({ detail }) => fill(connection, "The coordinator is busy or away. Trying again…", detail && html("small", {}, detail)));
events.addEventListener("reachable", () => fill(connection));
addEventListener("hashchange", route);
route();
