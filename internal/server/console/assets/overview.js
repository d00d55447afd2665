// Shows the node's main figures, and the members by region.

/** @import {Commit, Member, Peer, Snapshot, Status} from "./api.js" */

import { createHTML, formatCount, formatDuration, getElement, getQuantile, updateChildren } from "./dom.js";

const rateWindowMs = 10_000;

/**
 * Returns the final operations per second over the last rateWindowMs.
 * @param {Commit[]} commits
 * @param {number} nowMs
 */
function computeRate(commits, nowMs) {
  const first = commits.findLast((commit) => commit.committed_at_ms <= nowMs - rateWindowMs) ?? commits.at(0);
  if (!first) return 0;
  return (1000 * (commits[commits.length - 1].ledger_size - first.ledger_size)) / Math.max(1000, nowMs - first.committed_at_ms);
}

/** @param {Status} status @param {Commit[]} commits */
export function renderFigures({ checkpoint, dag, finality, peers, time, clock_offset_ms }, commits) {
  const nowMs = Date.parse(time);
  const latencies = commits.map((commit) => commit.latency_ms);
  const signerNote = finality.signer_state === "observing" ? "; only a signer dials all" : "";
  const figures = [
    ["Final entries", formatCount(checkpoint.ledger_size), `${formatCount(dag.tentative_operation_count)} tentative`],
    ["Throughput", `${formatCount(computeRate(commits, nowMs))} /s`, `${formatCount(dag.red_block_count)} of ${formatCount(dag.block_count)} blocks red`],
    ["Finality, median", formatDuration(getQuantile(latencies, 0.5)), `p99 ${formatDuration(getQuantile(latencies, 0.99))}`],
    ["Checkpoint age", formatDuration(nowMs - Date.parse(checkpoint.time)), `epoch ${finality.epoch}, view ${formatCount(finality.view)}`],
    ["Signers reachable", `${finality.reachable_signer_count} of ${finality.signer_count}`, `quorum ${finality.quorum}${signerNote}`],
    ["Peers connected", `${peers.connected_count} of ${peers.total_count}`, `clock offset ${formatDuration(clock_offset_ms)}`],
  ];
  updateChildren(
    getElement("figures"),
    figures.map(([label, ...values]) =>
      createHTML("div", { class: "panel" }, createHTML("dt", {}, label), ...values.map((value) => createHTML("dd", {}, value))),
    ),
  );
}

/** @param {Member} member @param {Peer | undefined} peer @param {boolean} isSelf @param {boolean} isReportedDown */
function drawMember(member, peer, isSelf, isReportedDown) {
  let [state, description] = ["idle", "this node needs no connection to it"];
  if (isSelf) [state, description] = ["connected self", "this node"];
  else if (peer?.is_connected) [state, description] = ["connected", "connected"];
  else if (peer || isReportedDown) [state, description] = ["unreachable", `unreachable ${peer?.last_error ?? ""}`];
  const roles = [member.is_signer && "signer", member.is_producer && "producer"].filter(Boolean).join(", ") || "member";
  return createHTML("i", { class: `member ${state}${member.is_signer ? " signer" : ""}`, title: `${member.name} (${roles}): ${description}` });
}

/** @param {Snapshot} snapshot @param {Peer[]} peerList @param {Status} status */
export function renderRegions({ members, node: selfName }, peerList, { signers: { failed = [] } }) {
  const downNames = new Set(failed.filter((signer) => signer.cause === "unreachable").map((signer) => signer.member));
  const peers = new Map(peerList.map((peer) => [peer.member, peer]));
  const isConnected = (/** @type {Member} */ member) => peers.get(member.name)?.is_connected;
  const regions = Map.groupBy(
    members.filter((member) => !member.is_removed),
    (member) => member.region,
  );
  const rows = [...regions.keys()].sort().map((region) => {
    const regionMembers = regions.get(region) ?? [];
    const signers = regionMembers.filter((member) => member.is_signer);
    const roundTripTimes = regionMembers.filter(isConnected).map((member) => peers.get(member.name)?.round_trip_time_ms ?? 0);
    const cells = [
      [region],
      regionMembers.map((member) => drawMember(member, peers.get(member.name), member.name === selfName, downNames.has(member.name))),
      [`${signers.filter((member) => member.name === selfName || isConnected(member)).length} of ${signers.length}`],
      [formatDuration(getQuantile(roundTripTimes, 0.5))],
    ];
    return createHTML("tr", {}, ...cells.map((children) => createHTML("td", {}, ...children)));
  });
  updateChildren(getElement("regions"), rows);
}
