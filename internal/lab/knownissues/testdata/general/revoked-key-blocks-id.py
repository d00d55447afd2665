"""After its revocation, a payment key cannot keep an ID from being paid.

A node that is cut off takes a batch of the revoked key whose ID is that of a future payment XOR the marker mask. With --control it is not cut off.
--version-3 runs that protocol version instead of 2.
"""

import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until
from support import encode_operation, require_governance, rotate_payment_key, sign_batch, start_faulty_devnet

RELAY, PARTITION_AT_S, MARKER_MASK = 4, 4, uuid.UUID("6b1de752-93ac-c83f-25d1-7a0eb649f384").int
faults = [{"at_seconds": PARTITION_AT_S, "action": "partition", "sides": [[RELAY], [0, 1, 2, 3]]}, {"at_seconds": PARTITION_AT_S + 5, "action": "heal"}]
with start_faulty_devnet(5, [] if IS_CONTROL else faults, "--signers", 4, "--producers", 4, "--protocol-version", 3 if "--version-3" in sys.argv else 2) as devnet:
    network, transfer = devnet.send_request(RELAY, "/v1/network")[1], create_transfer(1, "500.00")
    time.sleep(PARTITION_AT_S + 0.1)
    require_governance(devnet, 0, "revoke-payment-key")
    operation = encode_operation(0, str(uuid.UUID(int=uuid.UUID(transfer["id"]).int ^ MARKER_MASK)), time.time() + 1, 1, 1)
    status, response = devnet.send_request(RELAY, "/v1/batches", sign_batch(devnet.get_path(0, "keys/payment.key"), network, [operation]))
    require(status != 503, f"node {RELAY} noticed the partition before the batch")
    wait_until(lambda: any(entry["id"] == transfer["id"] for entry in devnet.read_ledger(0)), 20)
    marker_count = sum(entry["type"] == "expiry_marker" for entry in devnet.read_ledger(0))
    rotate_payment_key(devnet, 0)
    status, response = devnet.submit_transfer(0, transfer)
    report_result(response.get("status") != "final", f"the ledger took {marker_count} markers; under a new key, the transfer returns {status} {response.get('code', response.get('status'))}")
