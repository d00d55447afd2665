# Leads after the audit of the reports' other cases

Independent testers (models) tested commit 7a472eb5 for an hour each, and five more tested the fixes for about 30 minutes each. All ran on one machine, at a load average of 25 to 160 on 32 cores. They showed no bug for these leads.

## Payment files

The detection of a paid file under new IDs had 11 more double payments in these tests. Each fix added a condition, and four of those refused valid rows. [Some cases remain](../bugs/export-resembles-separate-payments.md).

- A memo key rotation gives one file two origins. Once in 400 random histories, a row with a replaced ID then paid again.
- Refusing 10,000 rows with 11 equal payments each takes 8.5 s instead of 1.3 s.
- A weekly file without a reference may be refused if one of last week's rows was retried within 5 days.
- One run of 100,000 rows with faults, a suspension and a removal had no verdict after 280 s.
- A lying failover node can return an old `reserved` or `pending` after the client has seen the outcome.
- Held: about 10,000 runs of files and messages through three nodes under faults, and 92,000 commands of random histories after the fixes.

## Storage

- `restore` drops the `archive/` of an unauthenticated backup. If every backup is one after a loss of every disk, the pruned entries are not restored. [Since fixed](../bugs/restore-drops-unauthenticated-archive.md).
- With every node on `"share"`, the keepers' backups must be less than one retention period older than the newest.
- More than about 64 lost memos can make `limitRanges` hide held entries. The backfill asks the parties for each lost memo in turn.
- Seen once: with an unreadable `archive/`, `backup` exits with 0, omits every chunk and prints no warning. With two damaged segments, the first backup fails and the next succeeds. [Since fixed](../bugs/backup-omits-unreadable-archive.md).
- A suspended party's stopped node is skipped, so a memo that only it has is given up.
- A keeper's failed starts on a full disk shrank its reserve from 16 to 4 MiB. After a closing, a restored node serves no statement, and the manual names no step.
- Held: 23 rounds of kills and power losses in the migration to disk format 5, six losses of every disk under load, and 73 rounds of restores around backfills.

## The core

- Producers that are no signers can be a lying majority of the producers, which the conditions of the 12 s do not exclude. That was not run.
- A segment is deleted on the word of two thirds of its keepers if the others are silent, although members that are no signers need no trust.
- A former producer's blocks may keep finality marked as overdue. One false offer of history should hold a node without a retention period for 5 minutes.
- A faulty producer can include a client-signed batch without its attestation, so that its dated IDs overtake its undated ones.
- On starved cores, bulk requests got 408 after 60 to 90 s with their bodies unread.
- Not run: a faulty node's handoff sessions, batches that are buffered at the activation, and the fair queues on real processes.
- Held: upgrades from 0.4.0 with 10 signers, lying thirds at 10 and 16 signers, and five fault runs with reservations across the activation.

## Tokens and tests

- An approval whose ID the administration key cancelled still shows its operation as `pending`.
- A pipelined `OPTIONS *` with a body of many lines gets 431. 30,000 equal rows from the command of 0.4.0 took a node to 806 MB instead of 505.
- Through nginx at 1 Mbit/s, two of three uploads lost a second attempt.
