# A node without a payment key could not revoke a token

A tester (a model) removed the payment key from a secondary node, and revoked a token there. Each attempt got 503 after 5 s or more, and an entry stayed in the outbox.

## Cause

Such a revocation has two entries, so the outbox treated it as an ordered request. The router discards ordered rows at a node without a payment key.
After a restart, the whole log is one ordered request. So a pending fence also followed every pending payment of the token that it revokes.

## Fix

Token revocations and fences are never ordered rows, at their admission or after a restart. Letting the router sign such rows with the identity key would have
ended only the 503.

`TestNodeWithoutAPaymentKeySendsSeveralTokenRevocations` failed before.

## Two limits that the same tests showed

- **Operations from protocol version 3 have no credential.** On a ledger of release 0.3.0, a token obtained a counter leg and left a transfer at a stopped secondary. Both paid after
  the activation and the token's fence. Nothing in them names the token, so only a revocation of the payment key ends them. They expire within `max_lifetime_ms`.
- **Refunds of a daily limit wait for a gap.** A node that started from a snapshot, with history that no peer held, kept 30.10 USD of unpaid transfers counted.
  Skipping the gap would lose the refunds and the recount of a gap that is filled seconds later. The error is on the safe side, and ends with the day.

The manual now states both.
