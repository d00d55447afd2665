// Signs in, and polls the node while the page is visible and not paused.

/** @import {Peer, Snapshot, Status} from "./api.js" */

import { describeError, fetchJSON, getToken, ProblemError, setToken } from "./api.js";
import { getElement, getInput } from "./dom.js";
import { renderGraph } from "./graph.js";
import { renderLatency } from "./latency.js";
import { clearLookup, lookUpTransfer } from "./lookup.js";
import { renderFigures, renderRegions, renderState } from "./overview.js";

const pollIntervalMs = 600;
const refusedTokenMessage = "The node refused this token.";

/** @param {boolean} isSignedIn */
function showDashboard(isSignedIn) {
  for (const id of ["dashboard", "identity", "state", "sign-out"]) getElement(id).hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
}

/** @param {string} message */
function signOut(message) {
  setToken("");
  clearLookup();
  showDashboard(false);
  getElement("sign-in-error").textContent = message;
}

/** @param {string} token */
function signIn(token) {
  // A header cannot carry other characters, and no token has them.
  if (!/^[!-~]+$/.test(token)) return signOut(refusedTokenMessage);
  setToken(token);
  getElement("pause").ariaPressed = "false";
}

/** A link carries the token in its fragment, which a browser does not send. */
function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  history.replaceState(null, "", location.pathname);
  signIn(token);
}

/** @param {Status} status @param {Snapshot} snapshot @param {Peer[]} peers */
function renderDashboard(status, snapshot, peers) {
  showDashboard(true);
  document.title = `${status.member} · Lindqvist`;
  getElement("identity").textContent = `${snapshot.ledger} · ${status.member}`;
  getInput("debtor").defaultValue = status.member;
  renderState(status.state, [...(status.reason ? [status.reason] : []), ...(status.warnings ?? [])]);
  renderFigures(status, snapshot);
  renderGraph(snapshot, pollIntervalMs);
  renderLatency(snapshot.commits, Date.parse(status.time));
  renderRegions(snapshot.members, peers, status.member);
}

async function refreshDashboard() {
  const token = getToken();
  try {
    /** @type {[Status, Snapshot, {peers: Peer[]}]} */
    const [status, snapshot, { peers }] = await Promise.all([fetchJSON("status"), fetchJSON("console"), fetchJSON("peers")]);
    if (token === getToken()) renderDashboard(status, snapshot, peers);
  } catch (error) {
    if (token !== getToken()) return;
    if (error instanceof ProblemError && error.status === 401) return signOut(refusedTokenMessage);
    showDashboard(true);
    renderState("offline", [describeError(error), "The figures below are not current."]);
  }
}

async function pollNode() {
  if (getToken() && !document.hidden && getElement("pause").ariaPressed !== "true") await refreshDashboard();
  setTimeout(pollNode, pollIntervalMs);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getInput("token").value.trim());
  getInput("token").value = "";
});
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  void lookUpTransfer();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("pause").addEventListener("click", () => {
  const button = getElement("pause");
  button.ariaPressed = String(button.ariaPressed !== "true");
  if (button.ariaPressed === "true") renderState("paused", []);
});
addEventListener("hashchange", takeTokenFromAddress);

takeTokenFromAddress();
if (!getToken()) showDashboard(false);
void pollNode();
