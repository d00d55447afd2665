# Review of the changes to the simulator's fault tests

A model that did not write them compared the changes from commit 58f93f6 to b4dc4b0 with the earlier tests.

| Change | Verdict |
|---|---|
| `adversary.go`, `node.go` | As strict. Injected frames keep their lane, and the [connections](bug-simulator-favors-requests.md) only add waits. |
| `byzantine.go`, `random.go` | As strict. `NewRandomConfig` makes the same draws from the same lists in the same order. |
| `simulation_test.go` | Stricter: the same seeds and assertions, and 300 more on version 3. |
| `packet_loss_test.go` | Stricter: the same seeds, intervals and limits, on version 3 too. |
| `TestCitedOversizedBlocksDelayNoTransferBeyondTheLimit` | **Looser, and restored.** When it stopped being an expected failure, it kept seed 1 of three. All three pass, with maxima of 8.8, 7.4 and 8.2 s, and it runs them again. |
| `TestSaturatedThirdCausesNoRefusalElsewhere` | **Looser.** Its base load rose from 50 to 100 transfers/s, and its step fell from 350 to 300. With the earlier workload it fails on b4dc4b0: members whose nodes are not slow get refusals. |
| `TestSustainableLoadIsNeverRefused` | **Looser.** Its largest step is to 50,000 transfers/s instead of 90,000. |

The last two are the recorded cost of [a fix](bug-overload-admitted-late.md), which made `TestOverloadIsRefusedAtItsSource` stricter. They stay as they are,
since none of that fix's variants both admitted such a step and kept the latency.
