"""C16, K2: a final transfer can be returned after the upgrade and the activation, also if the creditor's node pruned it under release 0.1.0.

--control sets the creditor's retention period only at the upgrade.
"""

import json
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history, upgrade_node
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until

CREDITOR = 3


def add_entries(devnet, round_count):
    """Make the creditor prune each round of other members' transfers in a step of its own."""
    for _ in range(round_count):
        devnet.send_request(0, "/v1/transfers/bulk?wait=final", {"transfers": [create_transfer(1) for _ in range(50)]})
        time.sleep(2)


with found_ledger(4, settings={} if IS_CONTROL else {CREDITOR: {"retention": "15s"}}, is_released=True) as devnet:
    transfer = create_transfer(CREDITOR)
    require(devnet.submit_transfer(0, transfer)[1].get("status") == "final", "the transfer is not final")
    add_entries(devnet, 20)
    devnet.set_node_setting(CREDITOR, "retention", "15s")
    for index in range(4):
        upgrade_node(devnet, index)
    require(wait_until(lambda: get_history(devnet, CREDITOR)["first_position"] > 0, 30), "the creditor has not pruned")
    get_key = lambda index: devnet.get_path(index, "keys/administration.key")  # noqa: E731
    result = devnet.run_command(0, "governance", "propose", "--json", "--key", get_key(0), "--protocol-version", 2)
    require(result.returncode == 0, result.stderr)
    for index in range(1, 4):
        time.sleep(1)
        devnet.run_command(index, "governance", "vote", "--key", get_key(index), json.loads(result.stdout)["hash"])
    time.sleep(2)
    looked_up = devnet.send_request(CREDITOR, f"/v1/transfers/member-000/{transfer['id']}")[1].get("status")
    request = {"id": str(uuid.uuid4()), "original_debtor": "member-000", "original_id": transfer["id"], "amount": "1.00", "reason": "AC04"}
    status, body = devnet.send_request(CREDITOR, "/v1/returns?wait=final", request)
    require(status in (200, 410), f"the return got {status}: {body}")
    report_result(status != 200, f"the look-up is {looked_up}, and the return gets HTTP {status}: {body.get('detail') or body.get('status')}; retryable is {body.get('retryable')}")
