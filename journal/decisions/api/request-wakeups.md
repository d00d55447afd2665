# Waking the requests that a commit resolves

**Status:** In force.

## Problem

In `harsh-byzantine` on separate machines (50 nodes, 8,000/s), only the largest sender collapsed: its commits fell 6 s behind,
and it began to refuse. It received 1,600 waiting requests per second, and a third of all tentative entries were reversed.

The first suspects were work proportional to the pending or tentative operations, and the log line per submission. A profile of the
busiest node (10 nodes, 5,000/s, one overloaded machine) showed neither: all of the outbox's steps were 3.5% of it. The fault costs no
CPU time, so no profile could show it.

The resolver woke 8 requests and then called `runtime.Gosched`, so that votes would not queue behind hundreds of responses. On an idle
core a yield takes microseconds. While consensus executes a reorganization on that core, it takes a time slice of 10 ms or more. That
limits the node to 800 responses per second, and the commit goroutine waits once the resolver is two commits behind.

## Options

`BenchmarkCommitOnABusyCore` resolves 1,600 requests beside one computing goroutine. Milliseconds in three runs on a loaded machine:

| Option | Next commit applied | Last response |
|---|---|---|
| Groups of 8, on the resolver | 6,225; 2,011; 5,064 | 6,225; 2,011; 5,085 |
| At most 8 groups, on a goroutine of their own | 50; 96; 40 | 333; 282; 332 |

Moving the loop alone would free the commits, but keep the limit on responses. With a bounded number of groups, a backlog makes the
groups larger, so the rate follows the load. The commit goroutine still waits for the resolver, which bounds the blocks in memory during
a catch-up, but the resolver no longer yields to requests.

The API's worker pools had the same kind of fault: below four cores, every step ended with a timer, however little of its share the pool
had used. They now have a token bucket. That change was not measured on a cluster.
