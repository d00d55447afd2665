# A console that cannot show an old state as current

**Status:** In force.

**Problem.** In a browser, Pause during a slow poll froze the page on a green "ready" (11 of 25 clicks at 150 ms of latency): the
open request's response overwrote "paused", and no poll followed. One `Promise.all` also tied the status to the graph, which needs
the consensus goroutine. Without a quorum the node says `ready` until its stall timeout, and the page repeated that.

**Options.** Discarding the late response fixes that one race, but leaves a paused page that knows nothing. We chose instead that
no control stops the status: each part polls in its own loop, Pause only skips drawing the graph, and a timer withdraws a status
3 s after its request was sent. The two sentences derive from the failed signers and the checkpoint's age, not from `state` alone,
because a node without a role may not know every signer.

**The final area** ended at the newest final slot, but an older block can be unmerged. It now ends before the oldest block that is
not final, and those blocks are hollow.

**What failed.** The first version drew every failed signer as unreachable. On a loaded devnet the browser test caught a connected
signer that was only not voting yet. Arrow keys on the focused SVG worked, but an SVG cannot have an interactive role, and a phone
has no arrow keys; two buttons serve both.

The 400 members of the browser test are a mock API. The lost quorum is also tested on four real nodes.
