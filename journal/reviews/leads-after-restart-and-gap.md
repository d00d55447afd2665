# Leads on restarts, gaps and output files

A model checked these leads.

| Lead | Result | Possible fix |
|---|---|---|
| `statement-before-gap-is-refused` | A bug. | [Fixed](../bugs/statement-before-gap-is-refused.md). |
| `restart-forgets-deferred-token` | A bug. | [Fixed](../bugs/restart-forgets-deferred-token.md). |
| `policy-change-passes-deadline` | [Shown on real nodes](../bugs/policy-change-passes-deadline.md). `limitReservation` uses the credit account's policy at the time of the plan. | A public deadline in the transfer, which changes execution. |
| `output-files-are-not-synced` | A bug. | [Fixed](../bugs/output-files-are-not-synced.md). |
| `resumeBatches` uses digest order | No bug. On version 1, six client-signed requests of 50 rows changed their order after a restart, and each kept its rows in order. Separate requests have no promised order. | None. |
