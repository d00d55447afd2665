"""A node returns a transfer that it holds, also if it lacks later history that no member holds. --control leaves no gap."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until

CREDITOR_INDEX = 4
settings = {index: {"retention": "15s"} for index in range(4)} | {CREDITOR_INDEX: {"max_replay_entries": 1}}

with found_ledger(5, settings=settings) as devnet:
    config_file = devnet.get_path(CREDITOR_INDEX, "node.toml")  # The documented setting for a gap that no member holds.
    config_file.write_text(config_file.read_text().replace("[history]\n", "[history]\naccept_unverifiable_ids = true\n"))
    transfer = create_transfer(CREDITOR_INDEX, "9.00")

    def is_held() -> bool:
        return devnet.send_request(CREDITOR_INDEX, f"/v1/transfers/member-000/{transfer['id']}")[1].get("status") == "final"

    devnet.submit_transfer(0, transfer)
    require(wait_until(is_held, 20), "the creditor's node lacks the transfer")
    if not IS_CONTROL:
        devnet.stop_node(CREDITOR_INDEX, signal.SIGTERM)
    end_time = time.monotonic() + 45  # The other nodes prune the start of the ledger.
    while time.monotonic() < end_time:
        devnet.submit_transfer(0, create_transfer(1))
        time.sleep(0.5)
    if not IS_CONTROL:
        devnet.start_node(CREDITOR_INDEX)
    require(devnet.wait_until_ready(CREDITOR_INDEX), "the creditor's node is not ready")
    time.sleep(5)
    require(IS_CONTROL or get_history(devnet, CREDITOR_INDEX).get("member_gaps"), "the creditor's node has no gap")
    require(is_held(), "the creditor's node no longer holds the transfer")
    request = {"id": create_transfer(0)["id"], "original_debtor": "member-000", "original_id": transfer["id"], "amount": "1.00", "reason": "AC04"}
    status, response = devnet.send_request(CREDITOR_INDEX, "/v1/returns?wait=final", request)
    report_result(response.get("status") != "final", f"the look-up is final; the return got {status} {response.get('detail') or response.get('status')}")
