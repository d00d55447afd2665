# Degradations and campaigns on separate machines

**Status:** In force.

## Problem

Machine time is scarce. Each run needed its own commands on every host, with a guessed margin, and a gray failure needed an
operator who changed clocks, links and disks at the right second.

## Degradations

| Option | Result |
|---|---|
| The host command calls `tc`, cgroups and `date` | Not built. It needs root, hits every node of a machine, and does not work on one machine. |
| The node emulates its own degradation | Chosen. One schedule serves both settings, and selects single nodes. |

The dialing node emulates a link's delay and loss, as before. A bandwidth limit belongs to a machine, so that node applies it to its
accepted connections too. A slow disk delays only fsyncs. The emulation has no congestion window, so its 10% loss is milder than a real one.

## Timetable

| Option | Result |
|---|---|
| The driver tells the hosts when a run ends | Not built. It saves only the unused drain and check time, and adds a control channel. |
| Every machine derives the timetable from the flags | Chosen. Faults from outside can be scheduled in advance. |

A fixed end must not lose the measurements of a bad run, which are the most useful. So the waits after the load have a deadline, and
a report is written even if its history check is cut off. It then says so, and misses a limit.

## Fixed and marginal CPU

One rate cannot separate the two, and a second rate would lengthen every run. The 2 s before the load give the fixed cost at no
extra time. At 200 transfers/s on a busy machine, the remainder was noise, with prices from -531 to 1,318 µs per transfer.
