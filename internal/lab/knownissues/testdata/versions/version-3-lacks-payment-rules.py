"""On protocol version 3, a reservation with a timeout below 12 s times out during an outage of half of the signers.

With --control the ledger has version 4.
"""

import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet

TIMEOUT_S, OUTAGE_S, STOPPED_NODES = 5, 20, (2, 3)

with start_devnet(4, "--protocol-version", 4 if IS_CONTROL else 3, is_lab=True) as devnet:
    def submit_operation(index, path, fields):
        status, operation = devnet.send_request(index, path, {"id": str(uuid.uuid4())} | fields)
        require(status in (200, 202), f"{path} got HTTP {status}: {operation}")
        return operation

    submit_operation(1, "/v1/account-policies?wait=final", {"account": "usd", "incoming": "require_acceptance", "timeout_seconds": TIMEOUT_S})
    transfer = submit_operation(0, "/v1/transfers?wait=reserved", create_transfer(1))
    for index in STOPPED_NODES:
        devnet.stop_node(index)
    time.sleep(OUTAGE_S)
    for index in STOPPED_NODES:
        devnet.start_node(index)
    require(all(map(devnet.wait_until_ready, range(4))), "a node is not ready after 60 s")
    acceptance = submit_operation(1, "/v1/acceptances?wait=final", {"original_debtor": "member-000", "original_id": transfer["id"]})
    report_result(acceptance["status"] != "final", f"the first acceptance after the outage is {acceptance['status']} {acceptance.get('reason', '')}")
