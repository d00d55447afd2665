"""A1, B7: a signer notices an old file copy of its vote log, also if release 0.4.0 wrote that copy before the first vote.

The restore deletes the files that the copy lacks, as `rsync -a --delete` does. With --control `init` is that of this build.
All founders must reply at the first start, so STALE starts too, and returns to its copy in place of a signer that has never run.
LINDQVIST_V4_BIN is the directory with the programs of release 0.4.0.
"""

import os

from known_support import *


def get_signer_state(devnet: Devnet, index: int) -> str | None:
    return devnet.get_status(index).get("finality", {}).get("signer_state")


RESTORED, WITNESS, STALE = (0, 1), 2, 3
with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", is_started=False, binary=None if IS_CONTROL else os.path.join(os.environ["LINDQVIST_V4_BIN"], "lindqvist"))
    for node in devnet.nodes:
        node["command"][0] = get_binary()
    for index in (*RESTORED, STALE):
        subprocess.run(["cp", "-a", "data", "copy"], cwd=devnet.get_path(index, ""), check=True)
    start_nodes(devnet, [*RESTORED, WITNESS, STALE])
    require(wait_until(lambda: all(get_signer_state(devnet, index) == "voting" for index in range(4)), 60), "the founders do not vote")
    kill_nodes(devnet, [STALE])
    first = pay_transfer(devnet, WITNESS, create_transfer(0, "1000000.00"))
    kill_nodes(devnet, [WITNESS, *RESTORED])
    for index in (*RESTORED, STALE):
        for path in [*devnet.get_path(index, "data/votes").iterdir(), *devnet.get_path(index, "data").iterdir(), *devnet.get_path(index, "tokens").iterdir()]:
            if path.name != "votes":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        subprocess.run(["cp", "-a", "copy/.", "data"], cwd=devnet.get_path(index, ""), check=True)
    for index in (*RESTORED, STALE):
        devnet.start_node(index)
    second = devnet.submit_transfer(STALE, create_transfer(1), 10)[1] if devnet.wait_until_ready(STALE, 25) else {}
    require(second or get_signer_state(devnet, RESTORED[0]) not in (None, "voting"), "the ledger did not resume, although the signer votes")
    report_result(second.get("status") == "final" and second["position"] == first["position"],
                  f"the first transfer was final at position {first['position']}; after the restore another is {second.get('status')} at position {second.get('position')}")
