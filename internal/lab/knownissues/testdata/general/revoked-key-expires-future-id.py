"""After its revocation, a payment key cannot make an ID expire.

On protocol version 3, another member's node that is cut off takes a batch of the revoked key with the ID of a future payment, and forwards it after its expiry.
With --control it is not cut off.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until
from support import encode_operation, require_governance, rotate_payment_key, sign_batch, start_faulty_devnet

RELAY, PARTITION_AT_S = 4, 4
faults = [{"at_seconds": PARTITION_AT_S, "action": "partition", "sides": [[RELAY], [0, 1, 2, 3]]}, {"at_seconds": PARTITION_AT_S + 5, "action": "heal"}]
with start_faulty_devnet(5, [] if IS_CONTROL else faults, "--signers", 4, "--producers", 4, "--protocol-version", 3) as devnet:
    network, transfer = devnet.send_request(RELAY, "/v1/network")[1], create_transfer(1, "500.00")
    time.sleep(PARTITION_AT_S + 0.1)
    require_governance(devnet, 0, "revoke-payment-key")
    operation = encode_operation(0, transfer["id"], time.time() + 1, 1, 1)
    status, response = devnet.send_request(RELAY, "/v1/batches", sign_batch(devnet.get_path(0, "keys/payment.key"), network, [operation]))
    require(status != 503, f"node {RELAY} noticed the partition before the batch")
    wait_until(lambda: any(entry["type"] == "expiry_marker" for entry in devnet.read_ledger(0)), 20)
    marker_count = sum(entry["type"] == "expiry_marker" for entry in devnet.read_ledger(0))
    rotate_payment_key(devnet, 0)
    status, response = devnet.submit_transfer(0, transfer)
    report_result(response.get("status") != "final", f"the ledger took {marker_count} markers; under a new key, the transfer returns {status} {response.get('code', response.get('status'))}")
