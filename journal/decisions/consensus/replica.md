# One replica for the node and the simulator

**Status:** In force.

## Problem

The node's main safety rule had no test. With its sync loop changed to send votes before the fsync, every test passed,
because the simulator ran its own copy of that loop. It ran no broadcast, allowance, deferral or signature check at all.
That hid a real fault: storage published an epoch before the core entered it, so votes of the new epoch passed
verification, reached the core, and were dropped.

## Options

Only the chosen one was built, so the others have reasons and no numbers.

| Option | Verdict |
|---|---|
| One state machine for everything | Signature checks and shards would join the consensus goroutine, which is 42 to 65% busy at saturation. |
| Machines that return all their effects to the driver | Each driver repeats the routing between them: own votes back to the core, credit for responses, certificates to the filter. Such copies were the problem. |
| The whole node under `testing/synctest` | The Go scheduler makes a seed unrepeatable. |
| **Parts that `Replica` connects, behind a `Driver` without rules** | Chosen. A driver only queues, sends, writes and times. |

The sequencer is the one part whose effects are data: a write's completion goes in, and what it releases comes out. At
most one write per store is in flight, so the node's channels for them never block.

## Epochs

Removing `AddEpoch` from storage was the first plan. Receipts, the API and the router read a new epoch as soon as they see
its commit, so that would have moved the race to them. The replica instead clones the network, and only its core adds
epochs to the clone. A second race was found by reading: a frame that failed its epoch check just before the replay was
queued just after it, and waited for the next epoch. Deferral now checks the epoch again.

## What went wrong

- The first sequencer merged the waiting vote log writes, and dropped the records before a compaction. The simulator
  failed 8 of 300 seeds on its first run with it: a vote was sent that had never been written. A group now ends before a
  compaction.
- Under the real allowance, five signers with a 4 ms round trip and every regular view split start 22 views a second,
  not over 68: they drop 1,684 honest messages in 30 s at the signature limit. Finality continues, so the limit stays. The test
  of fast tie-break windows bypasses it, as it did before.

## Evidence

`TestMutationsOfProductionCodeAreCaught` compiles the replica with one defect at a time: a vote or a block sent before its
fsync, no replay of deferred votes, a shared list of epochs, or an ignored pause. The simulator catches each.

Speed is unchanged within the noise of a shared machine. These are alternating runs of commit 8b753c9 and its parent, with
4 real nodes at 2,000 transfers/s for 20 s. They do not cover saturation or shards.

| | p99, s | CPU µs per transfer |
|---|---|---|
| Before | 1.04, 1.05, 1.03 | 261, 226, 242 |
| After | 1.05, 1.04, 1.04 | 215, 253, 235 |
