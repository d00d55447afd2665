"""The node of a removed member does not list a decided transfer as `reserved`. With --control the member is suspended."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, TERMINAL_STATUSES, create_transfer, report_result, require, start_devnet
from ledger_support import create_id, enact_change, submit_operation

with start_devnet(5, "--signers", 4, "--producers", 4) as devnet:
    submit_operation(devnet, 1, "/v1/account-policies", account="usd", incoming="require_acceptance", timeout_seconds=15)
    transfer = submit_operation(devnet, 4, "/v1/transfers", "reserved", **create_transfer(1))
    enact_change(devnet, [0, 1, 2, 3], "--suspend" if IS_CONTROL else "--remove", "member-004")
    devnet.send_request(1, "/v1/acceptances?wait=final", {"id": create_id(), "original_debtor": "member-004", "original_id": transfer["id"]})
    path = f"/v1/transfers/member-004/{transfer['id']}"
    require(devnet.send_request(0, path + "?wait=final")[1]["status"] in TERMINAL_STATUSES, "node 0 reports no terminal status")
    devnet.send_request(4, path + "?wait=final&timeout=10s")
    status, page = devnet.send_request(4, "/v1/transfers?status=reserved")
    report_result(bool(page.get("transfers")), f"the debtor's node lists {len(page.get('transfers', []))} reserved transfers (HTTP {status}) after the acceptance")
