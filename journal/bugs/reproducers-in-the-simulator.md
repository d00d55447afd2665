# Reproducers in the simulator

## Problem

An expected-failure test must fail once its bug is gone. The last three reproducers were marked "timing": their runner skipped on any other result than the bug, even on a failed set-up.
Two ran real TCP in network namespaces, as root, for minutes. Six more known issues had no test.

## Decision

Every reproducer is a Go test in the simulator, which is deterministic. The Python scripts, their runner and their stage of the CI are deleted.

A single seed would report a fix after any change of the schedule of events. So a reproducer tries further seeds until one shows the bug, and fails only if none does. Today the first seed suffices for each.

| Known issue | Result | Without the trigger, in two seeds |
|---|---|---|
| `blocked-udp-with-loss` | p99 of 26 s at 3% loss | Fails with datagrams |
| `large-attack-fills-slow-links` | 18.6 s with 20 signers at 150 Mbit/s | Fails at 1,000 Mbit/s |
| `equivocation-flood-exceeds-limit` | 13.4 s, and 51 refusals | Fails with a silent third |
| `network-change-is-slow` | 15.2 s | Fails with all links |
| `resumption-on-long-paths` | 10.5 s until a checkpoint | Fails on `lan` |
| `new-role-refuses-payments` | A refusal 2 s after the vote | Fails without the vote. [Fixed since](../decisions/network/subscribers.md#a-new-role-replaces-the-replica). |

## What the simulator does not show

- `large-attack-fills-slow-links` was found on [50 machines](../decisions/consensus/coordination-on-real-links.md#on-the-machines). At their 250 Mbit/s for each signer, 20 and 35 simulated signers stayed within the limit, with a p99 of 6.7 to 10.5 s in six runs.
  At 150 Mbit/s, three seeds gave 13.6 to 18.6 s. The test uses that rate, because 100 signers take too long.
- The cases that need a real congestion window or new connections: see [the TCP entry](blocked-udp-with-loss.md) and [the resumption](resumption-on-long-paths.md).
