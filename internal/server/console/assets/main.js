// Signs in, and polls the node while the page is visible. Each part has its own loop, so a slow one delays no other.

/** @import {Peer, Snapshot, Status} from "./api.js" */

import { describeError, fetchJSON, getToken, ProblemError, setToken } from "./api.js";
import { createHTML, getElement, getInput, updateChildren } from "./dom.js";
import { updateGraph } from "./graph.js";
import { renderHealth, renderLoading, renderOutage } from "./health.js";
import { renderLatency } from "./latency.js";
import { clearLookup, refreshLookup } from "./lookup.js";
import { renderFigures, renderRegions } from "./overview.js";
import { refreshTables, resetTables } from "./tables.js";

const pollIntervalMs = 600;
const tablePollIntervalMs = 2000;
// An older status is not shown as the node's state, even while a request for the next one is open.
const maxStatusAgeMs = 3000;
const refusedTokenMessage = "The node refused this token.";

/** @type {{status?: Status, snapshot?: Snapshot, peers?: Peer[], requestedAtMs?: number, error?: unknown}} */
let session = {};
let visibleSinceMs = 0;

/** @param {boolean} isSignedIn */
function showDashboard(isSignedIn) {
  for (const id of ["dashboard", "identity", "state", "sign-out"]) getElement(id).hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
}

/** @param {string} token */
function startSession(token) {
  setToken(token);
  session = {};
  clearLookup();
  resetTables();
}

/** @param {string} message */
function signOut(message) {
  startSession("");
  showDashboard(false);
  getElement("sign-in-error").textContent = message;
}

/** @param {string} token */
function signIn(token) {
  // A header cannot carry other characters, and no token has them.
  if (/^[!-~]+$/.test(token)) startSession(token);
  else signOut(refusedTokenMessage);
}

/** A link carries the token in its fragment, which a browser does not send. */
function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  history.replaceState(null, "", location.pathname);
  signIn(token);
}

function renderStatus() {
  const { status, snapshot, peers = [], requestedAtMs = 0, error } = session;
  if (!status && !error) return;
  showDashboard(true);
  if (!status || error) return renderOutage(describeError(error));
  if (Date.now() - requestedAtMs > maxStatusAgeMs) {
    // A hidden tab sends no request, so the node is not the cause.
    return Date.now() - visibleSinceMs > maxStatusAgeMs ? renderOutage("The node is slow to respond, so its state is unknown.") : renderLoading();
  }
  document.title = `${status.member} · Lindqvist`;
  getElement("identity").textContent = [snapshot?.ledger, status.member].filter(Boolean).join(" · ");
  renderHealth(status, peers);
  renderFigures(status, snapshot?.commits ?? []);
}

async function refreshStatus() {
  const [current, requestedAtMs] = [session, Date.now()];
  try {
    Object.assign(current, { status: await fetchJSON("status"), requestedAtMs, error: undefined });
  } catch (error) {
    current.error = error;
  }
  if (session.error instanceof ProblemError && [401, 403].includes(session.error.status)) signOut(`${refusedTokenMessage} (${session.error.message})`);
  renderStatus();
}

async function refreshNetwork() {
  const current = session;
  try {
    /** @type {[Snapshot, {peers: Peer[]}]} */
    const [snapshot, { peers }] = await Promise.all([fetchJSON("console"), fetchJSON("peers")]);
    Object.assign(current, { snapshot, peers });
    getElement("network-error").textContent = "";
  } catch (error) {
    current.peers = undefined;
    getElement("network-error").textContent = `The charts and the peers are not current. ${describeError(error)}`;
  }
  const { status, snapshot, peers } = session;
  if (!status || !snapshot || !peers) return;
  updateGraph(snapshot, pollIntervalMs);
  renderLatency(snapshot.commits, Date.parse(status.time));
  renderRegions(snapshot, peers, status);
  updateChildren(
    getElement("member-names"),
    snapshot.members.map((member) => createHTML("option", { value: member.name })),
  );
}

/** @param {() => unknown} refresh @param {number} intervalMs */
async function runPolling(refresh, intervalMs) {
  try {
    if (getToken() && !document.hidden) await refresh();
  } finally {
    setTimeout(() => runPolling(refresh, intervalMs), intervalMs);
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getInput("token").value.trim());
  getInput("token").value = "";
});
getElement("sign-out").addEventListener("click", () => signOut(""));
addEventListener("hashchange", takeTokenFromAddress);
document.addEventListener("visibilitychange", () => {
  visibleSinceMs = Date.now();
  renderStatus();
});

takeTokenFromAddress();
if (!getToken()) showDashboard(false);
for (const refresh of [refreshStatus, renderStatus, refreshNetwork]) void runPolling(refresh, pollIntervalMs);
for (const refresh of [refreshTables, refreshLookup]) void runPolling(refresh, tablePollIntervalMs);
