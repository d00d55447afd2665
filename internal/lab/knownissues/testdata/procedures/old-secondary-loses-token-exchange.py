"""While one node of a member runs 0.2.0 (LINDQVIST_PREVIOUS_BIN) and the other this build, they share tokens and declines.

The member replaced its administration key in the ordinary way before the upgrade, and has created no token since. Both nodes hold its newest memo key.
--control omits the replacement. --no-upgrade keeps 0.2.0 on both nodes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from operator_steps import *  # noqa: E402,F403

PRIMARY, SECONDARY, new_binary = 0, 4, get_binary()
os.environ["LINDQVIST_BIN"] = os.environ["LINDQVIST_PREVIOUS_BIN"]
with start_devnet(4, "--secondaries", 1) as devnet:
    token = devnet.send_request(PRIMARY, "/v1/tokens", {"name": "payroll", "scopes": ["submit"], "limits": [{"currency": "USD", "approval_threshold": "100"}]})[1]["token"]
    if not IS_CONTROL:
        new_key, keys_file = devnet.directory / "new-administration.key", devnet.directory / "administration.json"
        run_program("keygen", "rotate", "--config", devnet.get_path(PRIMARY, "node.toml"), "--administration-key", new_key, "--output", keys_file)
        epoch = devnet.get_status(PRIMARY)["checkpoint"]["epoch"]
        run = devnet.run_command(PRIMARY, "governance", "update", "--key", get_administration_key(devnet, PRIMARY), "--keys", keys_file, "--new-key", new_key)
        require(run.returncode == 0, run.stderr)
        require(wait_until(lambda: devnet.get_status(SECONDARY)["checkpoint"]["epoch"] > epoch, 40), "the epoch did not change")
    transfer = create_transfer(1, "5000.00")
    require(devnet.submit_transfer(PRIMARY, transfer, token=token)[1].get("code") == "approval_required", "the payment needs no approval")
    approval_path = "/v1/approvals/" + devnet.send_request(PRIMARY, "/v1/approvals")[1]["approvals"][0]["approval_id"]
    require(devnet.send_request(PRIMARY, approval_path, {"status": "approved"})[0] == 200, "the approval failed")
    require(wait_until(lambda: "approved" in str(devnet.send_request(SECONDARY, "/v1/approvals")[1]), 15), "the secondary lacks the approval")
    devnet.stop_node(PRIMARY, signal.SIGTERM)
    devnet.start_node(PRIMARY, None if "--no-upgrade" in sys.argv else [new_binary, *devnet.nodes[PRIMARY]["command"][1:]])
    require(devnet.wait_until_ready(PRIMARY) and devnet.wait_until_ready(SECONDARY), "a node is not ready")
    require(devnet.send_request(SECONDARY, approval_path, {"status": "declined"})[0] == 200, "the decline failed")
    new_token = devnet.send_request(PRIMARY, "/v1/tokens", {"name": "gateway", "scopes": ["read"]})[1]["token"]
    time.sleep(25)
    token_status = devnet.send_request(SECONDARY, "/v1/status", token=new_token)[0]
    payment = devnet.submit_transfer(PRIMARY, transfer, token=token)[1]
    report_result(token_status != 200 or payment.get("status") == "final",
                  f"25 s later, the primary's new token gets {token_status} at the secondary, and the payment that the secondary declined is "
                  f"{payment.get('code') or payment.get('status')} at the primary; warnings: {[devnet.get_status(index).get('warnings') for index in (PRIMARY, SECONDARY)]}")
