# Review of the restored tests

An audit of release 0.4.0 listed 23 tests and checks that had become weaker. A reviewer (a model) that made none of the later changes compared each with the audit's requirement, at commit 9e9a0ff5.
**13 are restored, 6 partly, and 4 not.** Each fault was planted in a temporary copy of one file. Every test that caught one passes without it. Each ran once, at a load average above 100 on 32 cores.

| Row | Test or check | Verdict | Planted fault, or what is missing |
|---|---|---|---|
| 1 | Three tests of packet loss | Partly | Only the crash runs on TCP. The first test's two attacks still fail there on version 5: settled p99 9.7 and 9.1 s, limit 9 s. |
| 2 | Retired keys | Restored | Offers verified with the genesis keys: caught, but only by the new `TestOffersOfRetiredKeysAreNotCounted`. The two original tests pass with it. |
| 3 | Fixtures pinned to version 1 | Restored | The state store writes no record image: caught, and missed with the old fixture. |
| 4 | Outbox behind the store | Restored | No wait for the outbox's time, and an indexed expiry listed first: both caught. A search without its last removal of duplicates: **missed**. |
| 5 | Packet tests of `bench` | Restored | A quarter of the transfers refused: caught. |
| 6 | HAProxy with TLS | Restored | `inter` of 400 ms, and `verify none`: both caught. |
| 7 | Readiness hold | Restored | A late checkpoint ends the primary's hold: caught by the detector's scenario. |
| 8 | `blocked-udp-with-loss` | Partly | The loss is 1% again. No packet test has CUBIC and a crashed third. `large-attack-fills-slow-links` keeps 150 Mbit/s; at 250, none of its 6 seeds shows the bug. |
| 9 | Favorable seeds | Partly | The false overload has an expected-failure test, and withheld blocks run on TCP, but with three seeds. Of 24 seeds on datagrams, all pass on version 4; seed 15 settles at 4.07 s on version 5, limit 4 s. |
| 10 | CI on a real disk | Restored | Read only; no fault planted. |
| 11 | Copied token directories | Restored | No directory ID written at the first start: caught. |
| 12 | Restored signers' status | Restored | The search hides the ended epoch: caught by `TestSearchForASnapshotHidesNoEndedEpoch`. The original test still waits 2 minutes. |
| 13 | Promise check: 410 | Restored | Activation ignored: caught. |
| 14 | Promise check: 429 | Partly | The evidence is a wait of 2 s or a second 429, not a metric or a CPU fault, so a node that wrongly refuses all requests is still exempt. Removing either condition: caught. |
| 15 | Promise check: `DS02`, timeouts | Restored | Any token's fence accepted: caught. Version 4's tolerance on the whole ledger: **missed**, and caught since this review extended the test's ledger. |
| 16 | Warning of a gap | Not | Still required on version 3 only. |
| 17 | Race tier | Partly | Three of four have a quick case. A summary that excludes no key: caught. The test of two open gaps (15 s) has none, and the archive keeps `GOMAXPROCS(1)`. |
| 18 | `bench --plain-link-mbit` | Not | Slow links still get the smallest shares. |
| 19 | Relays, and the large file | Partly | 45 signers have a bound of 75%. The file test is unchanged. |
| 20 | Combined attacks | Not | Any of several seeds still suffices. |
| 21 | `requireHandoff` | Not | Unchanged, with `IgnoresStalls`. |
| 22 | OpenAPI contract | Restored | Empty and large bodies skipped: caught. |
| 23 | `FuzzEventDecodersAgree` | Restored | `decodeEvent` drops an error: caught. |

## Other edits since release 0.4.0

- `.ci/run`, `packet_loss_test.go` and `haproxy_test.go` lost no assertion. The fault tests and the scripts of known issues only moved to their own stages.
- `TestReadmeNamesEachReproducer` accepts a name that the README lists twice, which it refused before. It does not notice a script that the README omits, and such a script never runs.
- The promise check now accepts an expiry without a tentative event if its position precedes every announced one. A planted fault covers the other order.
- **Weaker (66aafe23):** `TestSubscribersOn20MbitKeepTheLatency` pools three seeds on version 5. Its original seed alone has a p99 of 1.22 s there, and the limit is 1.2 s. `TestRegionWithSilentRelaysStillVotes` may try ten seeds for a fallback instead of three.

## Not run

`.ci/run`, the race detector, any test on a real disk, and the tests of rows 16 and 18 to 21. Rows 1, 8 and 9 were measured without a planted fault.
Row 3 had none in the snapshot package, row 5 ran one of its packet tests, and row 17 had a fault for one of its three quick cases.
