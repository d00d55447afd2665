"""After a compromised machine is excluded and the tokens and the payment key are replaced, nothing that the thief has sent pays.

The secondary's copy of the root token submits one bulk request at the primary, and the member sets its new key at once.
With --control it first waits for an empty outbox, as docs/runbook.md says.
"""

import signal
import sys
import time
from decimal import Decimal
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, OPENER, create_transfer, report_result, require, start_devnet, wait_until
from support import format_time, get_balance, require_governance, restart_node, rotate_payment_key

PRIMARY, SECONDARY, ROW_COUNT = 0, 4, 4000


def is_outbox_empty(devnet):
    with OPENER.open(devnet.nodes[PRIMARY]["api_url"] + "/metrics", timeout=10) as response:
        return b"lindqvist_outbox_operations 0" in response.read().splitlines()


with start_devnet(4, "--secondaries", 1) as devnet:
    opening_balance, stolen_token = Decimal(get_balance(devnet, PRIMARY, "member-000/usd")), devnet.nodes[PRIMARY]["api_token"]
    expiry_s = time.time() + (25 if IS_CONTROL else 3000)
    # The rows exceed the balance, so they leave one batch at a time.
    amount = f"{opening_balance * Decimal('1.1') / ROW_COUNT:.2f}"
    transfers = [create_transfer(1, amount, memo="x" * 2000, expires_at=format_time(expiry_s)) for _ in range(ROW_COUNT)]
    status, response = devnet.send_request(PRIMARY, "/v1/transfers/bulk", {"transfers": transfers}, token=stolen_token)
    require(status == 200 and "status" in response["results"][-1], f"the bulk request returned {status}: {str(response)[:300]}")

    devnet.stop_node(SECONDARY, signal.SIGKILL)
    require_governance(devnet, PRIMARY, "revoke-payment-key")
    require_governance(devnet, PRIMARY, "remove-secondary", 1)
    devnet.nodes[PRIMARY]["api_token"] = "replacement-root-token-0123456789"
    devnet.get_path(PRIMARY, "api.token").write_text(devnet.nodes[PRIMARY]["api_token"])
    restart_node(devnet, PRIMARY)
    require(devnet.send_request(PRIMARY, "/v1/status", token=stolen_token)[0] == 401, "the stolen token is still valid")
    time.sleep(10)
    require(not IS_CONTROL or wait_until(lambda: is_outbox_empty(devnet), 90), "the outbox is not empty")
    balance_before, warnings = Decimal(get_balance(devnet, PRIMARY, "member-000/usd")), devnet.get_status(PRIMARY).get("warnings")
    require(balance_before > Decimal(amount), "the account was empty before the revocation")
    rotate_payment_key(devnet, PRIMARY)
    time.sleep(25)
    balance_after = Decimal(get_balance(devnet, PRIMARY, "member-000/usd"))
    report_result(balance_after != balance_before, f"the balance was {opening_balance} at first, {balance_before} before the rotation and {balance_after} after it; warnings before it: {warnings}")
