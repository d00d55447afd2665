# The 27 exceptions in the documents of 0.2.0

The documents of 0.2.0 narrowed their promises in 27 places. One that excuses a loss, a wrong answer or a hang is a bug. This review
compared each with the present documents and with the known issues. It is a reading, and ran nothing.

| Exception | Verdict | Its bug, or why it is none |
|---|---|---|
| A third of the producers delays one region beyond 12 s | Bug | `attack-onset-with-loss`, `byzantine-region-voids-reports` |
| Refusals of 2 KB transfers at 400 nodes; a small MTU; quotas | Unverified | The refusals are retryable. They were measured on separate machines, and not again. |
| Departures from the GHOSTDAG paper | Design | They change which blocks are ordered when, never a final order. |
| A backlog after a split with the stall refusal off | Limit | It needs a setting that is not the default. The pending transfers are kept. |
| An old vote log that nothing exposes | Bug | `old-machine-images-fork-ledger` |
| 410 for pruned entries of other members; a cut-off node lacks 12 s | Right | The node cannot know, and says so. |
| Retired keys deceive a new node | Bug | `retired-keys-deceive-new-node` |
| Finality does not resume after lost vote logs or wrong clocks | Partly a bug | `wrong-clocks-at-start`. Lost logs of over a third are outside the brief, and a vote could then fork the ledger. |
| Nodes of 0.1.0 can be stalled | Limit | A released program cannot be changed. |
| Returns beyond 8 million | Bug | `return-refused-for-good` |
| A lost outbox loses pending transfers; they stay pending in a suspension | Partly a bug | `suspended-attempt-stays-pending`. The promise covers crashes, not a destroyed disk, and a repeat is safe. |
| An old ID can pay again after a false statement or an option | Bug | `unverifiable-id-pays-twice` |
| A repeat can get 429, 503 or 410 | Right | The first two are retryable, and the last says that the node cannot know. |
| Other nodes do not know a retry | Bug | `unpaid-report-after-retry` |
| A marker of version 1 cancels nothing | Bug | `version-1-expired-id-is-paid` |
| Separate requests have no order | Partly a bug | `bulk-row-overtaken`. Concurrent requests state no order. |
| `wait=final` responds at once beside thousands of waiting requests | Right | The response says `pending`. |
| Only a control sum detects missing rows | Bug | `truncated-csv-exits-zero` |
| A file across releases, or under a new reference, pays again | Bug | `rollback-pays-file-twice`, `two-references-pay-twice` |
| Limits do not bind the payment key; an approval ignores an offer's memo | Partly a bug | `approval-ignores-offer-memo`. The key's holder needs no token. |
| A restored tokens directory revives a token; a removed node keeps its share | Partly a bug | The revocation is now on the ledger. A kept share only lowers the limit, until the day ends. |
| What a memo and a reference reveal | Design | No promise covers a memo's length or a stolen key. |
| Times of version 1 entries are not proven | Bug | `sole-holder-shifts-times` |
| An audit does not check batch signatures, late timeouts or old IDs | Limit | The log lacks that data, and the audit claims only what it checks. |
| Old damage is found only when read; an old log looks like an old disk | Right | No damaged data is served. For the vote log, see above. |
| In version 1 only upgraded nodes enforce the guards | Bug | `released-node-enacts-unsafe-change` |
| A pending transfer is only on its node | Right | It is durable there, and its repeat at another node is safe. |

Each bug's own entry says whether it is fixed.
