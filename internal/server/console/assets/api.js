// The node's API, as far as the console uses it. Every request is a GET.

/**
 * @typedef {object} Status
 * @property {string} member
 * @property {string} state
 * @property {string} [reason]
 * @property {string[]} [warnings]
 * @property {string} [payment_problem]
 * @property {string} time
 * @property {number} clock_offset_ms
 * @property {boolean} is_refusing_submissions
 * @property {{failed?: {member: string, cause: "unreachable" | "not_voting" | "lagging"}[], tolerated_failure_count?: number}} signers
 * @property {{member: string}[]} evidence
 * @property {GovernanceHealth} governance
 * @property {{ledger_size: number, time: string, slot: number}} checkpoint
 * @property {{tip_count: number, block_count: number, red_block_count: number, tentative_operation_count: number}} dag
 * @property {{epoch: number, view: number, signer_state: string, signer_count: number, reachable_signer_count: number, quorum: number}} finality
 * @property {{connected_count: number, total_count: number}} peers
 */

/**
 * @typedef {object} GovernanceHealth
 * @property {number} active_member_count
 * @property {number} required_vote_count
 * @property {string[]} unreachable_members
 * @property {number} unknown_count
 * @property {number} tolerated_loss_count
 * @property {{hash: string, proposer: string, expires_at: string, vote_count: number}[]} unvoted_proposals
 */

/** @typedef {{member: string, cap: string, outstanding: string}} Issuer */
/** @typedef {{code: string, issuers: Issuer[], former_issuers?: Issuer[]}} Currency */

/**
 * @typedef {object} Block
 * @property {string} hash
 * @property {number} slot
 * @property {number} producer An index into Snapshot.members.
 * @property {number} operation_count
 * @property {number} blue_score
 * @property {"chain" | "blue" | "red" | "unmerged"} role
 * @property {boolean} is_final
 * @property {number[]} parents Indexes into Snapshot.blocks.
 * @property {number} selected_parent
 */

/** @typedef {{block: string, ledger_size: number, committed_at_ms: number, latency_ms: number}} Commit */
/** @typedef {{name: string, region: string, is_producer: boolean, is_signer: boolean, is_removed: boolean}} Member */
/** @typedef {{ledger: string, node: string, blocks: Block[], commits: Commit[], members: Member[]}} Snapshot */
/** @typedef {{member: string, is_connected: boolean, round_trip_time_ms: number, last_error?: string}} Peer */

/** @typedef {{name?: string}} Party */
/** @typedef {{iban?: string, number?: string}} Account */
/** @typedef {{end_to_end_id?: string, debtor?: Party, creditor?: Party, debtor_account?: Account, creditor_account?: Account, remittance_lines?: string[]}} Payment */

/**
 * @typedef {object} Operation
 * @property {string} id
 * @property {string} type
 * @property {string} status
 * @property {string} debtor
 * @property {string} [debit_account]
 * @property {string} [creditor]
 * @property {string} [credit_account]
 * @property {string} [amount]
 * @property {string} [currency]
 * @property {{amount: string, currency: string}} [counter_leg]
 * @property {string} [memo]
 * @property {number} [position]
 * @property {string} [time]
 * @property {string} [reason]
 * @property {string} [reason_detail]
 * @property {string} [retry_id]
 * @property {string} [decision_time]
 * @property {boolean} [is_time_disputed]
 * @property {string} [label]
 * @property {Payment} [payment]
 * @property {boolean} [is_memo_unreadable]
 * @property {string} [settle_by]
 * @property {string} [decision_deadline]
 * @property {string} [returned_amount]
 * @property {string} [original_debtor]
 * @property {string} [original_id]
 */

/** @typedef {Record<"account" | "currency" | "balance" | "tentative_balance" | "reserved_amount" | "opening_balance" | "net_change", string>} Position */
/** @typedef {{approval_id: string, status: string, requested_by: string, operation: Operation}} Approval */

const tokenKey = "lindqvist-token";
const requestTimeoutMs = 5000;

/** A response other than 200. */
export class ProblemError extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export const getToken = () => sessionStorage.getItem(tokenKey) ?? "";

/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

/**
 * @template T
 * @param {string} path Below /v1/.
 * @returns {Promise<T>}
 */
export async function fetchJSON(path) {
  const response = await fetch(`../v1/${path}`, {
    headers: { Authorization: `Bearer ${getToken()}` },
    cache: "no-store",
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (response.ok) return response.json();
  const problem = await response.json().catch(() => undefined); // A proxy's error page is not JSON.
  throw new ProblemError(response.status, problem?.detail ?? `The node or a proxy responded with HTTP status ${response.status}.`);
}

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof ProblemError) return error.message;
  if (error instanceof DOMException) return `The node did not respond within ${requestTimeoutMs / 1000} s.`;
  return error instanceof SyntaxError ? "The response is not from a Lindqvist node." : "This browser cannot reach the node.";
}
