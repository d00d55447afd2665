"""An acknowledged transfer reaches a terminal status, also across a revoked payment key.

A node acknowledges a transfer and stops. The transfer's expiry passes, its member is suspended, and the node starts again.
With --version-1 the ledger is on protocol version 1, and the payment key is revoked instead. --control leaves out the suspension or revocation.
--version-3 runs that protocol version instead of 2.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet
from support import enact_change, format_time, get_transfer, parse_time, require_governance, signal_nodes

NODE, SIGNERS, IS_VERSION_1 = 4, [0, 1, 2, 3], "--version-1" in sys.argv
with start_devnet(5, "--signers", 4, "--producers", 4, "--protocol-version", 1 if IS_VERSION_1 else 3 if "--version-3" in sys.argv else 2, is_lab=True) as devnet:
    signal_nodes(devnet, SIGNERS, signal.SIGSTOP)
    expires_at_s = time.time() + 1
    transfer = create_transfer(1, expires_at=format_time(expires_at_s))
    require(devnet.send_request(NODE, "/v1/transfers", transfer)[0] == 202, "the transfer was not acknowledged")
    devnet.stop_node(NODE)
    time.sleep(2)
    signal_nodes(devnet, SIGNERS, signal.SIGCONT)
    time.sleep(2)
    if IS_VERSION_1 and not IS_CONTROL:
        require_governance(devnet, 0, "revoke-payment-key", key_index=NODE)
    elif not IS_CONTROL:
        enact_change(devnet, SIGNERS, "--suspend", "member-004")
    devnet.start_node(NODE)
    require(devnet.wait_until_ready(NODE), "the node is not ready")
    status, lookup = get_transfer(devnet, NODE, transfer, "member-004", "?wait=final&timeout=20s")
    overdue_s = parse_time(devnet.get_status(NODE)["checkpoint"]["time"]) - expires_at_s
    report_result(lookup.get("status") != "expired", f"with a current checkpoint {overdue_s:.0f} s after the expiry, the transfer is {status} {lookup.get('status')}")
