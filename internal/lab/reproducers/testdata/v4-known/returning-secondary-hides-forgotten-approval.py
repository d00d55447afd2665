"""H24: once the revocation of an approver has succeeded, no counter leg that it approved may pay.

While the secondary is down, a stolen token approves a counter leg at the primary. The primary then loses its tokens directory.
Both nodes start, and the operator revokes the approver. With --control the primary keeps its directory; with --online the secondary stays up;
with --restore an earlier copy replaces the directory.
"""

from datetime import datetime, timedelta, timezone

from known_support import *

with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", member_count=5)
    secondary = add_secondary(devnet, 4)
    tokens_directory, copy_directory = devnet.get_path(4, "tokens"), devnet.directory / "tokens-copy"
    trader = create_token(devnet, 4, "trading", ["read", "submit"], limits=[{"currency": "EUR", "approval_threshold": "100.00"}])
    approver = create_token(devnet, 4, "treasurer", ["read", "approve"])
    require(wait_until(lambda: "treasurer" in str(devnet.send_request(secondary, "/v1/tokens")), 20), "the secondary lacks the tokens")
    shutil.copytree(tokens_directory, copy_directory, ignore=lambda _, names: set(names) - {"tokens", "usage"})
    if "--online" not in sys.argv:
        devnet.stop_node(secondary, signal.SIGTERM)
    expiry = (datetime.now(timezone.utc) + timedelta(minutes=30)).strftime("%Y-%m-%dT%H:%M:%SZ")
    exchange = create_transfer(4, "0.01", expires_at=expiry, counter_leg={"debit_account": "eur", "credit_account": "eur", "amount": "900000.00", "currency": "EUR"})
    offer = {**exchange, "debtor": "member-001"}
    require(wait_until(lambda: devnet.send_request(4, "/v1/exchanges/counter-legs", offer, token=trader)[1].get("code") == "approval_required", 30), "the leg needs no approval")
    path = "/v1/approvals/" + devnet.send_request(4, "/v1/approvals")[1]["approvals"][0]["approval_id"]
    decision = devnet.send_request(4, path, {"status": "approved"}, token=approver)
    require(decision[0] == 200, f"the approval failed: {decision}")
    status, exchange["counter_leg"] = devnet.send_request(4, "/v1/exchanges/counter-legs", offer, token=trader)
    require(status == 200, f"the counter leg was refused: {exchange['counter_leg']}")
    time.sleep(2)
    devnet.stop_node(4)
    if not IS_CONTROL:
        shutil.rmtree(tokens_directory)
        if "--restore" in sys.argv:
            shutil.copytree(copy_directory, tokens_directory)
            tokens_directory.chmod(0o700)
    start_nodes(devnet, [index for index in (4, secondary) if not devnet.is_running(index)])
    time.sleep(5)
    status, body = devnet.send_request(4, "/v1/tokens/treasurer", method="DELETE")
    if status != 200:
        require("can still pay" in str(body), f"the revocation failed: {body}")
        report_result(False, f"the revocation reported that it did not succeed: {body['detail']}")
    status, result = devnet.send_request(1, "/v1/exchanges?wait=final", exchange)
    require(status == 200, f"the exchange has no terminal status: {result}")
    report_result(result["status"] == "final", f"after a successful revocation of the approver, the exchange is {result['status']} {result.get('reason', '')}")
