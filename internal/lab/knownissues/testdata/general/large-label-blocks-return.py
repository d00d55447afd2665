"""C15, C16: a final transfer can be returned, also if release 0.2.0 applied it with a label of 12,280 bytes.

With --control the label has 64 bytes.
"""

import os
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, get_released_binary, report_result, require, start_devnet
from support import encode_operation, sign_batch

LABEL_EXTENSION_TAG = 4
current_directory = os.environ["LINDQVIST_BIN"]
os.environ["LINDQVIST_BIN"] = str(Path(get_released_binary("0.2.0")).parent)

with start_devnet(4) as devnet:
    transfer_id, label = str(uuid.uuid4()), b"x" * (64 if IS_CONTROL else 12_280)
    operation = encode_operation(0, transfer_id, time.time() + 60, creditor=1, amount=100, extensions={LABEL_EXTENSION_TAG: label})
    status, response = devnet.send_request(0, "/v1/batches?wait=final", sign_batch(devnet.get_path(0, "keys/payment.key"), devnet.send_request(0, "/v1/network")[1], [operation]))
    require(status == 200 and response["results"][0].get("status") == "final", f"the transfer is not final: {status} {str(response)[:300]}")
    os.environ["LINDQVIST_BIN"] = current_directory
    devnet.upgrade_old_ledger()
    status, response = devnet.send_request(1, "/v1/returns?wait=final", {"id": str(uuid.uuid4()), "original_debtor": "member-000", "original_id": transfer_id, "amount": "1.00", "reason": "AC04"})
    require(status in (200, 422), f"the return got {status}: {response}")
    report_result(response.get("status") != "final", f"the return of the final transfer got {status} {str(response)[:400]}")
