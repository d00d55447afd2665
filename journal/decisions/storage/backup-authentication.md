# Authenticating backups

**Status:** In force.

## The problem

The outbox stores operations unsigned, because the node signs them again with each new reference block and payment key.
A backup had only checksums. A test added transfers to the outbox in a backup, without any key or token, and the
restored node signed one that emptied the account.

## Options

| Option | Result |
|---|---|
| Never restore the outbox | Safe, but loses acknowledged transfers even from a genuine backup. |
| A MAC on each outbox record | Changes the hot path and the disk format, and leaves the balances in the archive open. |
| Sign with the identity key | A stolen identity key, which cannot move money, then could. |
| Accept any one of the node's payment keys | A retired key stays on disk beside its successor. The ledger knows which is current, but the only ledger at hand is the backup. |
| Require every payment key that the node holds (chosen) | Whoever can forge it can pay directly. The cost is a new backup after each rotation. |

The signatures are the entry before `SHA256SUMS`, so release 0.1.0 still verifies the archive. After `SHA256SUMS`, a
truncation would have turned a signed backup into an unsigned one without an error.

## Backups without a signature

Released backups must restore, and an attacker can strip a signature, so that path must be safe by itself. A flag to
"trust this backup" would be passed by every operator who has just lost a disk. The restore instead moves everything in
the outbox except the expiries to `unconfirmed/`. Clients already had to repeat non-terminal transfers after a restore.

The rest of such a backup was at first installed unverified. It is now [checked against its certificates](backup-verification.md).

## Recycled write-ahead logs

An image copies each page before it is overwritten, up to 64 MiB, on the assumption that the stores only append. Pebble
does not: it overwrites old logs whole. A higher limit only moves the failure, and never recycling would add metadata
updates to each sync for the sake of a daily backup. So nothing is recycled during an image. A log that was recycled
before the image needed its own rule: the image ends it at the write offset, since the remainder is stale.
