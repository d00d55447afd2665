# Client failover

**Status:** In force.

## Problem

The Go client had been tested against servers that refuse or drop a request. Reading it with a paused process and a
long-running program in mind gave three defects:

- A paused node accepts connections and never answers. The client waited for its request timeout plus the wait, 36 s by
  the constants, although it moves on from a live but slow node after 6 s.
- After a failover the client stayed on the other member's node until that one failed. From then on its look-ups and
  events had no memos and no expiries, without any error.
- The event stream reconnects silently, and a new connection does not know which tentative events the old one sent. A
  reversal during the gap was never delivered. Reversals are common: on 5 nodes with the `wan` delays, 50 of 157 transfers
  had one or two.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Silent node | A shorter request timeout: a large ledger page over a slow link would never arrive. | 2 s beyond the requested wait until the answer's header, and only while another node is untried. |
| Return | Try the own node again after a fixed time: each attempt costs payments 8 s while it is down. | A `/readyz` request in the background, at most every 2 s and only while the client is in use. |
| Lost reversals | A "reset" event: every consumer needs another code path. Replay on the node: it would keep state per consumer. | The client reverses the tentative events that it holds, and the new connection announces those that remain. |

Only the chosen options were built. `TestClientSurvivesFaults` pauses real nodes and checks the first two.
