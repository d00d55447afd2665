"""If the approver declines the first retry of a file without IDs, no run retries its other rejected rows, although they need no approval.

With --control the rows have IDs.
"""

import json
import subprocess
import sys
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, format_member, get_binary, report_result, require, start_devnet

DEBTOR, CREDITOR = 0, 1

with start_devnet(4) as devnet:
    require(all(devnet.wait_until_ready(index) for index in range(4)), "the nodes are not ready")
    devnet.send_request(DEBTOR, "/v1/accounts?wait=final", {"id": str(uuid.uuid4()), "account": "payroll", "currency": "USD"})
    token_file, payment_file = devnet.directory / "payroll.token", devnet.directory / "payroll.csv"
    token_file.touch(0o600)
    token_file.write_text(devnet.send_request(DEBTOR, "/v1/tokens", {"name": "payroll", "scopes": ["read", "submit"], "limits": [{"currency": "USD", "approval_threshold": "100.00"}]})[1]["token"])
    payment_file.write_text("id,debit_account,creditor,credit_account,amount,currency\n" + "".join(
        f"{uuid.uuid4() if IS_CONTROL else ''},{account},{format_member(CREDITOR)},usd,{amount},USD\n" for account, amount in [("usd", 1), ("payroll", 500), ("payroll", 5)]))

    def run_file(*flags):
        command = [get_binary(), "transfer", "--json", "--file", payment_file, "--reference", "payroll", *flags, "--api-url", devnet.nodes[DEBTOR]["api_url"], "--token-file", token_file]
        result = subprocess.run(command, capture_output=True, text=True, timeout=90)
        statuses = [row["status"] for row in json.loads(result.stdout)["results"]]
        print(flags, statuses, result.stderr.strip().splitlines()[-2:])
        return statuses

    def decide_approvals(status):
        waiting = [approval for approval in devnet.send_request(DEBTOR, "/v1/approvals")[1]["approvals"] if approval["status"] == "waiting"]
        return [devnet.send_request(DEBTOR, f"/v1/approvals/{approval['approval_id']}", {"status": status})[0] for approval in waiting]

    run_file()
    decide_approvals("approved")
    require(run_file() == ["final", "rejected", "rejected"], "the rows did not lack funds")
    devnet.submit_transfer(DEBTOR, create_transfer(DEBTOR, "1000.00", credit_account="payroll"))
    run_file("--retry-rejected")
    print("declines:", decide_approvals("declined"))
    statuses = [run_file("--retry-rejected") for _ in range(2)][-1]
    report_result(statuses[2] != "final", f"after the decline and two more runs with --retry-rejected, the funded row of 5.00 is {statuses[2]}")
