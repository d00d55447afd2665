# Review of the test edits after the repeated runs

An independent reviewer (a model) that made none of these edits checked those from c18342a5 to b07b389e. None hides a product bug that it could find. A verdict without a planted fault is from reading.

## Edits

| Commit | Edit | Verdict |
|---|---|---|
| 22cc7b36 | No FIN or RST crosses the transport's test partition. | Stricter. No joint dial, no closing of idle lanes, and a reply timeout at one member only: all caught. |
| 5858d966, d4157aed | The script `installed-snapshot-backup-is-forked` repeats a refused backup. A test replaces the expected failure. | As strict. Before the fix the script showed the fork once and a stall twice. Its control passed, as did two runs after the fix. No stored offers: caught. |
| d69b12c4 | Two HAProxy tests wait for 12 health checks per server. | As strict. No `inter 1s`, and no redispatch: both caught. |
| 61b8ee96 | The failover test of signed batches has three attempts. | **Still depended on timing; repaired in 41c8a98f.** Its second batch started at the working node, and so had one attempt of 2 s there. A skip of that node: caught. |
| 61b8ee96 | A wait for a secondary's epoch, and `--timeout 5m` | The same assertions. Neither test is about time. |
| 452f78fb | A message must be later than a cancellation to retry again. | It follows the fix, but was **weaker; repaired in 8cb83590.** No comparison of message IDs: missed, and now caught. |
| b07b389e | The governance test checks a removal at the remaining nodes. | The old assertion was wrong. The new one is **weaker** on the end of the old connections, which only the transport's tests now check. They still pass if a removal does not close them at once. |
| 6a165462 | An expected failure no longer requires that a pending transfer's repeat succeeds. | It follows a fix that withdrew this behavior. The README's known issue includes the case. |
| af1e6316 | A restart test also accepts the reason "cut off". | As strict, since a syncing node never has that reason. No restriction of an outdated node: caught. |
| 973f31e6, 3c1b68fd | `apitest` paces empty blocks, and commits under one lock. | As strict. 139 tests in the files that use `FinalizeUntil` pass on versions 4 and 5. Two take 2 to 3 s longer. |
| 8931bf69 | A crash point at one write in 40, not in 70 | More points, though other ones, with the same assertions. |
| 908754cb, 44bcc1fc, 32fde6a3, a04da31f, 7d7c596f, b3a9fd4a | Start times, an awaited response, serial tests, a valid mock response, extracted helpers, a new parameter | As strict. |
| 9a250c65 | The extraction of `readFirstEventHost` | Stricter: a stream that ends without an event now fails. A probe that always fails, or always succeeds: both caught. |

No new test failed in its repetitions on busy cores: 20 to 1,000 runs each, but only 2 or 3 for four slow cluster tests and three of the client. The partition tests passed 7 or 8 runs.

## The recorded check's narrowed exemptions (f71ea9b4)

All three are justified. On synthetic records, each excludes other nodes, members or IDs, and other times. No real record was checked. They remain a little too wide:

- A decline excuses `approval_declined` even if the node refused that decline.
- A failed `revoke-payment-key` counts, as does one that ends up to 30 s after the second request.
- A failed disk excuses a repeat's wrong state in `repeat-returns-stored-state`, not only its refusal.

The same commit has exemptions that [its table](recorded-check-adaptations.md#the-extension-for-release-050) omits: a retired node, the 40 s after a fault of a key agent, and a cancellation of any ID with an approver's decision. They apply only to the workloads that it added.

## The promise check

`isAcceptanceOfRevokedTransfer` excused a `DS02` on version 4 too. It now applies from version 5, and after a fence only if that version made the reservation.
`TestRevokedTransferExplainsDS02OfAnAcceptanceOnlyFromVersion5` fails without the change. The existing test of that rule now uses version 5.
