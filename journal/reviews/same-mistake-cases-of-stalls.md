# The "same mistake" cases of the reports on stalls

Most reports of a stall in release 0.4.0 named other places with the same mistake. A model compared each with the code and its tests. "Fixed" means that the code has the rule, and the named test covers it.
The tests were run, but a fault was planted only for the one new fix.

| Report | Case | State | Test |
|---|---|---|---|
| `lying-signers-hold-most-producers` | `countFaultyProducers` | Fixed | `TestReportsNeedMoreProducersThanSignersCanBeFaulty` |
| | The stride | Fixed | `TestFaultyMajorityOfProducersRaisesNeitherDelayNorStride` |
| | `omitsHonestBlocks` | **Open.** It skips demoted producers and equivocators, but its threshold is still a third of the producers. With two thirds lying, no threshold is both above the liars and below the honest ones. | `TestKnownIssuesStillShow/lying-signers-hold-most-producers` |
| | The growth rule | **Open:** [lying-producers-raise-block-limit](../bugs/lying-producers-raise-block-limit.md) | `TestLyingSignersRaiseTheBlockLimitOnlyIfNotAllSignersProduce` |
| `incoming-memos-stall-finality` | Rejected and expired entries are indexed | They still are, by the same `FindEndToEndID`, which is now cheap | `TestFindEndToEndIDBuildsNoElement` |
| | `OpenISOMemo` recovers the key twice | **Fixed by this review** | `TestOpenWithPrefixRecoversTheKeyOnce` |
| `unmerged-blocks-censor-payment` | Acceptances, fences and votes can be held | Fixed: the rule ignores a batch's kind. **Open** while a producer's queue delay exceeds 150 ms, when it trusts every block (`overloaded-producer-trusts-unmerged-blocks`). Without that exception, overloads were slower. | `TestUnacknowledgedBlockDoesNotPreventAResend`, with a transfer; `TestUnacknowledgedBlockStillPreventsAResendAtAnOverloadedProducer` |
| | Blocks that fork within the merge margin | Fixed by the same rule, which asks only whether the parents have the block in their past | No case of its own |
| `hidden-blocks-stall-finality` | A budget of 0.5 MB/s with 50 producers | Fixed: the citing members pay, and a chain merges 16 MiB at a time | `TestCitingMemberPaysOnceTheProducersBackfillBudgetIsEmpty`, `TestChainAboveTheAnchorMergesFewOldBlocks` |
| `reconnects-queue-unbounded-frames` | Closed datagram sessions | Fixed | `TestClosedDatagramSessionsAddNoFramesToABlockedHandler` |
| | Handoff sessions | Fixed | `TestHandoffSessionsAddNoFramesToABlockedHandler` |
| `equivocators-block-preferences` | Demoted producers count | Fixed | `TestBlocksThatHonestProducersDoNotCiteBlockNoPreference` |
| `buffered-batches-freeze-restarted-node` | A start from a backup | Fixed: every start calls `NewExecutor` | `TestRestartReadsEachBlockOfTheBufferOnceAndExecutionReadsNone` |
| | Competing chain blocks; several members | Fixed: no execution reads a block, whoever sent the batch | The same, with one chain and one member |
| `signers-start-nominations-apart` | `isStallOlderThanStart` repairs only restarts | Fixed: every signer joins the notices of more than a third | `TestFarSignerJoinsTheTurnsOfMoreThanAThird` |
| `catch-up-ignores-datagrams` | `resumption-waits-for-tcp` | Fixed | `TestFarPeerGetsAllowedTypesAsDatagrams` |
| | Snapshots, backfill and the archive | They still use TCP, which carries about 100 KB/s on a far path with 1% loss and without BBR. The archive adapts its pages, and a snapshot keeps each chunk of 1 MiB that arrives within 15 s. **Open, by the code:** a whole page of the backfill has 15 s for up to 2 MiB (`backfill-page-times-out-on-slow-path`). | None |
| `resumption-waits-for-tcp` | The restart of an exact quorum | **Open:** [resumption-on-long-paths](../bugs/resumption-on-long-paths.md) | `TestKnownIssuesStillShow/resumption-on-long-paths` |
| `resends-collapse-full-uplink` | A producer on 10 Mbit/s | Fixed | `TestProducerThatFillsItsUplinkGetsRefusals` |
| `half-of-producers-down-collapses` | No refusal whenever the block limit is the bottleneck | Fixed: a node refuses by its own backlog. With [one producer left](../bugs/few-live-producers-exceed-limit.md), accepted transfers still exceed 12 s. | `TestBlocksOfHalfOfTheProducersCauseRefusals` |
| `uplink-limit-outlasts-slow-link` | Block sizes and reports of full links | Fixed: both read the same estimate through `GetUplink` | `TestBusyNodeFindsTheRateOfARecoveredLink`, for the estimate |
| `datagrams-hide-dead-tcp-connection` | A signer's block lanes, and the probes | Fixed: the timeout ignores roles, and the probes use the new connection | `TestDeadConnectionIsReplacedWhileItsDatagramsWork`, between signers |
| `small-mtu-drops-segmented-datagrams` | A path MTU from ICMP | Fixed: any refused segmented write is repeated | `TestRefusedSegmentedWriteIsRepeatedAsSinglePackets`, with another error |
| `datagrams-keep-outdated-address` | A nameserver that fails at the start | Fixed | `TestDatagramSessionFindsThePeerAfterAWrongLookup` |
| | Several addresses behind NAT | Fixed; **tested by this review** | `TestDatagramAddressRotatesThroughEveryRecordOfAPeerBehindNAT` |
| `short-stall-timeout-refuses-idle-payments` | "2s", and `/readyz` | Fixed: every value below 4 s is raised where the configuration is loaded | `TestShortestStallTimeoutOutlastsAnIdleInterval`, with "1s" |

`catch-up-waits-at-each-epoch` names no such case.
