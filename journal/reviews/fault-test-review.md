# Review of the changes to the simulator's fault tests

A model that did not write them compared the changes from commit 58f93f6 to b4dc4b0 with the earlier tests.

| Change | Verdict |
|---|---|
| `adversary.go`, `node.go` | As strict. Injected frames keep their lane, and the [connections](../bugs/simulator-favors-requests.md) only add waits. |
| `byzantine.go`, `random.go` | As strict. `NewRandomConfig` makes the same draws from the same lists in the same order. |
| `simulation_test.go` | Stricter: the same seeds and assertions, and 300 more on version 3. |
| `packet_loss_test.go` | Stricter: the same seeds, intervals and limits, on version 3 too. |
| `TestCitedOversizedBlocksDelayNoTransferBeyondTheLimit` | **Looser, and restored.** When it stopped being an expected failure, it kept seed 1 of three. All three pass, with maxima of 8.8, 7.4 and 8.2 s, and it runs them again. |
| `TestSaturatedThirdCausesNoRefusalElsewhere` | **Looser.** Its base load rose from 50 to 100 transfers/s, and its step fell from 350 to 300. With the earlier workload it fails on b4dc4b0: members whose nodes are not slow get refusals. |
| `TestSustainableLoadIsNeverRefused` | **Looser.** Its largest step is to 50,000 transfers/s instead of 90,000. |

The last two are the recorded cost of [a fix](../bugs/overload-admitted-late.md), which made `TestOverloadIsRefusedAtItsSource` stricter. They stay as they are,
since none of that fix's variants both admitted such a step and kept the latency.

## Both are restored

[The governed capacity](../decisions/consensus/governed-capacity.md) ends that conflict. A node of two cores used to assume 90,000 transfers/s. A network whose capacity is 100,000 now assumes the same, so both tests have their
earlier workloads back, with that capacity in genesis. They keep the later workloads too.

| Test | Capacity | Result |
|---|---|---|
| `TestSustainableLoadIsNeverRefused`, step to 90,000/s | 100,000 | No refusal |
| `TestOverloadKeepsLatencyAndThroughput`, 180,000/s on a network that carries 90,000 (formerly "two cores") | 100,000 | Within its limits |
| `TestSaturatedThirdCausesNoRefusalElsewhere`, step from 8,000/s to 64,000/s | 100,000 | No refusal at a fast member in 20 of 20 seeds |
| The same | Default, 50,000 | 306 to 516 refusals in three seeds. The load exceeds the capacity, so that is the documented rule. |
| The same test, step to four times the base load | Default | No refusal at a fast member in 20 of 20 seeds |

## Seeds that fail the saturated third's test

With the default capacity, seeds 65, 67 and 69 of the first 100 refuse 26, 26 and 7 transfers, each at one sender of the step and for at most 0.5 s. The traces show a false overload.
In two, finality pauses for 2 s while the slow third falls behind. In all three, the node's estimate of the network's load is 1.5 to 2 times the true one, because it extrapolates from its own share, whose average lags the step.

That is an imprecision of the product, and breaks no promise: latency alone causes no refusal only up to 10,000 transfers/s, and this load stands for 32,000. [Without the extrapolation](../decisions/network/subscribers.md), a real overload
has a p99 of up to 8.6 s instead of 4.6 s. So nothing was changed, and the test keeps its seed.
