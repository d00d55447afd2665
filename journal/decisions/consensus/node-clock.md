# The node's clock

**Status:** In force.

## Problem

Release 0.1.0 used the wall clock, moved by at most 250 ms toward the median of all peers. Reproduced on it:

- Three of four clocks a year ahead for 5 s left ledger time a year ahead. Finality never resumed, and the fourth node pruned
  within its retention.
- A clock a day ahead for 2 s disabled its producer for a day, across restarts.
- After a correction, a node refused transfers until it restarted.
- The router added the unbounded median of all peers, so members without a role stopped payments at correct signers.

Two causes: a step was taken for elapsed time, and about a dozen components keep a deadline or a highest slot derived from `now`.

## Options

Only the chosen design was built; the others were rejected on the cases named.

| Option | Verdict |
|---|---|
| Follow the signers' median wall clock | Fails the first case: three of four are the median. |
| Follow a step once it has lasted some minutes | Only delays the irreversible jump. A bad time server lasts longer than any hold time that a real correction could wait. |
| Elapsed time alone after the start | A wrong start is permanent, and nodes drift apart. |
| Send the node's time in probes, and take the median | A feedback loop without an anchor: a measurement bias, or a Byzantine third, drifts the network without bound. |
| Send both times | Released nodes refuse a longer probe. |
| **Send the wall clock, limited to 250 ms around the node's time** | Chosen. With good clocks it is the released median, without feedback. After a step it pulls only at the slew rate. |

A step away from the own wall clock needs a quorum, not a majority: 51 of 100 signers that start wrong would otherwise pull the
other 49 into a quorum, and turn a stall into a permanent jump.

For the second cause, each component could repair its own state after a backward step, as the router and voting already tried.
Every future deadline would need the same care. Instead the time never steps within a run: a step reopens the components, by the
path that a snapshot installation uses. It costs a restart, and happens only after a wrong start or an uncounted pause. The one
piece of state on disk, the producer's highest slot, became a set of signed slots.

## Wrong guesses

- *Starting at the last checkpoint's time is free.* It lets a ledger with a future time continue. But after a power failure
  that resets most clocks, the network resumes late by the outage, and would take 20 times as long to catch up. So a wall clock
  that was never confirmed is reported whole when it is ahead. The price: restarting more than a third of the signers during a
  quorum's forward step does move ledger time.
- *Two states suffice.* A node that the signers had corrected went back to its wall clock after reopening, before it had measured
  anyone. Hence "overridden".
- *The peers' median is a safe margin for readiness.* With four signers, one down and one reporting a day ahead, the upper median of
  two was that day. A confirmed node now ignores a far median that is too weak for a step.
- *A quorum's agreement confirms a clock.* In 4 of 4,000 random seeds (2167, 2217, 2988, 3854), a quorum started with the same time
  before genesis, confirmed it, ignored the correction as a step, and never produced a block. Such a time is now never confirmed.
- *A quorum that certified a time keeps reporting it.* In seed 142121, three of five signers started 48 minutes ahead, and a
  Byzantine one completed their quorum. The three could not step back below the checkpoint, and were too few to move the fifth, so
  finality stalled. A notarization without a finalization did the same. Now either certificate steps a running node to its slot.
  Stepping further, to the time of a third of the signers, was rejected: fewer than a quorum could then move ledger time. The price:
  while a third is down, a signer can stay behind by the certificate's age, until the others have slewed back to it.

## Results

`TestWrongClocksCostTimeOnlyWhileTheyAreWrong` simulates ten schedules on `wan`. In those without a restart, no transfer is refused,
every 2 s has a checkpoint, and ledger time stays within 2 s of the true time. A step of every clock by a year for a minute moves the
time by at most 3 s. On a real node, a forward step still costs the wait for one checkpoint, because it looks like a paused virtual
machine whose clock was then set.

Not measured: latency under `uneven` and `gray` on separate machines, and the cost of reading `CLOCK_BOOTTIME` by a system call.
