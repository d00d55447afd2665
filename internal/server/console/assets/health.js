// Says whether the node and the network can finalize payments, and names the members that fail.

/** @import {GovernanceHealth, Peer, Status} from "./api.js" */

import { createHTML, formatDuration, getElement, updateChildren } from "./dom.js";

/** @typedef {[level: "healthy" | "unknown" | "failed", sentence: string]} Verdict */

// A healthy network, even an idle one, finalizes a checkpoint well within this time.
const maxCheckpointAgeMs = 8000;
const causeLabels = { unreachable: "Down or unreachable", not_voting: "Not voting", lagging: "Lagging" };

/** @param {Status} status */
const getCheckpointAgeMs = (status) => Date.parse(status.time) - Date.parse(status.checkpoint.time);

/** @param {Status} status @returns {Verdict} */
function assessNetwork(status) {
  const { signer_count: signerCount, quorum } = status.finality;
  const toleratedCount = status.signers.tolerated_failure_count;
  if (status.state === "syncing" || status.peers.connected_count === 0) return ["unknown", "This node cannot tell whether the network can finalize payments."];
  if (toleratedCount !== undefined && toleratedCount < 0) {
    return [
      "failed",
      `The network cannot finalize payments: this node sees ${quorum + toleratedCount} of ${signerCount} signers at work, and it needs ${quorum}.`,
    ];
  }
  if (getCheckpointAgeMs(status) > maxCheckpointAgeMs) {
    return ["failed", `The network is not finalizing payments: its last checkpoint here is ${formatDuration(getCheckpointAgeMs(status))} old.`];
  }
  if (toleratedCount === undefined) return ["healthy", "The network can finalize payments."];
  if (toleratedCount === 0) return ["healthy", "The network can finalize payments, but stops if one more signer fails."];
  return ["healthy", `The network can finalize payments, even if ${toleratedCount} more ${toleratedCount === 1 ? "signer fails" : "signers fail"}.`];
}

/** @param {Status} status @param {Verdict} network @returns {Verdict} */
function assessNode(status, [networkLevel]) {
  const submissions = status.is_refusing_submissions ? "refuses new ones" : "queues new ones";
  if (status.state === "syncing") return ["failed", "This node cannot finalize payments until it has caught up."];
  if (status.payment_problem) return ["failed", `This node cannot pay: ${status.payment_problem}.`];
  if (status.state !== "ready" || networkLevel !== "healthy") return ["failed", `This node cannot finalize payments now, and ${submissions}.`];
  return status.is_refusing_submissions ? ["failed", "This node refuses new payments for now."] : ["healthy", "This node can finalize payments."];
}

/** @param {Status} status @param {Peer[]} peers */
function listFailedMembers({ signers, evidence }, peers) {
  const failures = [
    ...(signers.failed ?? []).map(({ member, cause }) => ({ member, label: causeLabels[cause] })),
    ...peers.filter((peer) => !peer.is_connected).map(({ member }) => ({ member, label: causeLabels.unreachable })),
    ...evidence.map(({ member }) => ({ member, label: "Caught equivocating" })),
  ];
  return [...Map.groupBy(failures, (failure) => failure.label)].map(
    ([label, group]) => `${label}: ${[...new Set(group.map((failure) => failure.member))].sort().join(", ")}`,
  );
}

/** @param {GovernanceHealth} health */
function describeGovernance(health) {
  const toleratedCount = health.tolerated_loss_count;
  return [
    `A proposal needs ${health.required_vote_count} of ${health.active_member_count} members.`,
    `Unreachable: ${health.unreachable_members.join(", ") || "none"}.`,
    toleratedCount < 0 ? `Governance needs ${-toleratedCount} of them.` : `Losing ${toleratedCount + 1} more would end governance.`,
    health.unknown_count > 0 ? `Not probed yet: ${health.unknown_count}.` : "",
  ].join(" ");
}

/** @param {string} state @param {Verdict[]} verdicts @param {string[]} notices @param {string} restriction */
function renderVerdicts(state, verdicts, notices, restriction = "") {
  updateChildren(getElement("state"), [createHTML("span", { class: `badge ${restriction ? "stalled" : state}` }, state + restriction)]);
  getElement("dashboard").classList.toggle("outdated", ["offline", "loading"].includes(state));
  updateChildren(
    getElement("verdicts"),
    verdicts.map(([level, sentence]) => createHTML("li", { class: `panel ${level}` }, sentence)),
  );
  updateChildren(
    getElement("notices"),
    notices.map((notice) => createHTML("li", {}, notice)),
  );
}

/** @param {Status} status @param {Peer[]} peers */
export function renderHealth(status, peers) {
  getElement("governance").textContent = describeGovernance(status.governance);
  const network = assessNetwork(status);
  const node = assessNode(status, network);
  const notices = [...listFailedMembers(status, peers), ...(status.reason ? [status.reason] : []), ...(status.warnings ?? [])];
  const isStalled = status.state === "ready" && (network[0] !== "healthy" || status.is_refusing_submissions);
  renderVerdicts(isStalled ? "stalled" : status.state, [node, network], notices, status.payment_problem ? ", cannot pay" : "");
}

export const renderLoading = () => renderVerdicts("loading", [["unknown", "Loading the node's state. The figures below are not current."]], []);

/** @param {string} cause */
export function renderOutage(cause) {
  renderVerdicts(
    "offline",
    [
      ["failed", cause],
      ["unknown", "The network's state is unknown, and the figures below are not current."],
    ],
    [],
  );
}
