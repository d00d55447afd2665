# Devnets and network emulation

**Status:** Partly replaced by [real packets](real-packets.md). Devnets and the emulation are in force, but the emulation hides slow start and most of the cost of loss. The setting `ignore_stalls` has no effect any more.

Figures are from a 32-core machine that other work shared. Options without a figure were rejected by reasoning, not built.

## A first command that works as printed

The README needs a `curl` transfer that a newcomer can paste, but a devnet has free ports and random tokens.

| Option | Outcome |
|---|---|
| A default directory `.devnet` with an `env` file to source | Needs a second command in the right working directory, leaves state behind, and makes `devnet --nodes 4` fail after a plain `devnet`. |
| A fixed port and token for every devnet | Two devnets collide, and a kept ledger has a public token. |
| A temporary directory, with port 8480 (if free) and a public token for member-000 only | Chosen. The ledger is new each time, so the README's fixed transfer ID is too. With `--data-dir` everything is random. |

## Ports

A peer's port is in genesis, so it must survive a node's death and a resume. Port 0 gives an ephemeral port, which any
outgoing connection can take while the node is down. Probing a port below that range is not enough either: a second
devnet finds it free between the probe and the node's start, and again whenever the node is down. So the supervisor
binds the UDP port of the same number as a lock. It does not hinder the node's TCP listener, needs no shared file, and
the kernel releases it on SIGKILL. Seven devnets of seven nodes started at once without a collision. A stopped devnet's
ports are protected only by the random start of the search; a resume that finds one taken names it.

## No process left

A pipe whose end of file stops the child is portable, but a node under SIGSTOP never reads it. Linux's parent-death
signal needs no cooperation. It fires when the starting *thread* ends, so each child is started and awaited on a locked
thread. Other systems keep the children in the supervisor's process group.

## Emulation in the process

`tc netem` needs root and affects the whole machine, and a proxy doubles the system calls and hides its cost from the
nodes' CPU figures. Instead the dialer wraps its socket in two delay queues, so each connection is emulated exactly once
and the accepting side is unchanged. Partitions are computed from the schedule and the clock, which needs no control
channel and works the same on separate machines. The emulation's CPU counts against the nodes; it was not measured alone.

A queue holds 1 MiB plus its delay at 56 MB/s, allocated on demand. A 300 ms link carried 59.9, 60.0 and 60.0 MB/s
(`go test -run NONE -bench HarshLink -benchtime 2000x ./internal/lab/labnet`). There is no slow start, so this is much
kinder to large writes than a real path: results that depend on bandwidth need separate machines.

## Showing the tentative status

On loopback the demo saw `tentative` only 7 to 12 ms before `final` in four of five transfers, close to its first
polling interval of 5 ms. At 1 ms, six concurrent demos on two cores each printed it at least five times for five
transfers; some transfers go back to `pending` once, when the selected chain changes.

## The stall refusal switch

`consensus.ignore_stalls` exists so that a partition can build a large backlog on both sides. It is off because that
backlog delays every transfer after the partition heals. Its cost has not been measured here.
