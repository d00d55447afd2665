"""No vote enacts a change that stops the ledger.

Protocol version 1, during the rolling upgrade: only member-000 still runs release 0.1.0. A proposal hands production to four other members.
The others vote while those four still run, and member-000 sends the deciding vote after they have failed. With --control member-000 is upgraded too.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, upgrade_node
from devnet import IS_CONTROL, create_transfer, report_result, require
from support import require_governance

NEW_PRODUCERS = (4, 5, 6, 7)
with found_ledger(8, parameters={}, is_released=True) as devnet:
    for index in range(0 if IS_CONTROL else 1, 8):
        upgrade_node(devnet, index)
    time.sleep(3)
    proposal_hash = require_governance(devnet, 1, "propose", "--add-producer", "member-004,member-005,member-006,member-007",
                                       "--remove-producer", "member-000,member-001,member-002,member-003")["hash"]
    for index in (2, 3, 4, 5):
        require(require_governance(devnet, index, "vote", proposal_hash).get("proposal"), "the proposal was decided early")
    for index in NEW_PRODUCERS:
        devnet.stop_node(index)
    time.sleep(4)
    vote = devnet.run_command(0, "governance", "vote", proposal_hash, "--key", devnet.get_path(0, "keys/administration.key"), is_released=not IS_CONTROL)
    status, transfer = devnet.submit_transfer(1, create_transfer(2), 20)
    report_result(transfer.get("status") != "final", f"the deciding vote exited with {vote.returncode}; after up to 20 s a transfer is {status} {transfer.get('status')}")
