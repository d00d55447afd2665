# Two suspected faults of the core

An independent tester (a model) suspected both, and had no time for them. Neither led to a change.

## Simultaneous votes and the shared payload limit

A vote carries the whole change. All 400 members voted in one chain block of version 3.

| Change | Bytes of a vote | Result |
|---|---|---|
| 1 admission | 543 | Enacted |
| 30 admissions | 15,318 | Enacted, on the members' own 16 KiB |
| 35 admissions | 17,865 | 341 votes are rate-limited |
| 100 admissions | 50,976 | 379 votes are rate-limited. Repeating them every 10 s enacts it in about two minutes. |

The roles of 100 members take 6 KiB. Only a change above 16 KiB meets the limit, the rejection says so, and the vote can be repeated.
The tests are `TestSimultaneousVotesOfAllMembersAreWithinThePayloadLimits` and `TestRateLimitedVotesForALargeChangeCanBeRepeated`.

## A node with one link

The tester once saw transfers of 20 s at a `ready` node that reached one peer. Two reruns of that seed on seven real nodes took at most 5.7 and 4.7 s.
In the simulator, with a temporary fault that cuts all links of a node but one, three seeds each gave that node these slowest transfers, in seconds:

| Nodes | The node | `wan` | `harsh` |
|---|---|---|---|
| 7 | Producer | 5.0 to 6.7 | 3.7 to 8.8 |
| 8 | Plain member | 3.6 to 5.1 | 6.3 to 8.8 |
| 16 | Producer | 3.7 to 4.6 | 9.5 to 12.0 |
| 30 | Producer | 5.2 to 10.1 | 10.4 to 13.3 |
| 30 | Plain member | 7.8 to 10.0 | 11.0 to 14.6 |

Every transfer was resolved, and none was refused. Such a node can use only the slots of the one producer that it reaches, so its latency grows with the number of producers, and can pass 12 s.
It stays `ready` because its checkpoint is current.
