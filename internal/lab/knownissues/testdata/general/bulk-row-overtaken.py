"""The rows of a bulk request have the outcomes of their stated order.

An account covers a bulk request of equal rows exactly. Just after its acknowledgment, another member's node accepts a client-signed debit of the account.
It is a race, so the script tries up to 16 accounts. With --control the primary node signs that debit, for 2 accounts.
"""

import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet, wait_until
from support import encode_operation, get_transfer, sign_batch

PRIMARY, OTHER_NODE, ROW_COUNT = 0, 5, 12_000
with start_devnet(7, "--network", "wan", "--seed", time.time_ns() % 10**9, is_lab=True) as devnet:
    for attempt in range(2 if IS_CONTROL else 16):
        account = f"payroll-{attempt}"
        devnet.send_request(PRIMARY, "/v1/accounts?wait=final", {"id": str(uuid.uuid4()), "account": account, "currency": "USD"})
        devnet.send_request(2, "/v1/accounts?wait=final", {"id": str(uuid.uuid4()), "account": account, "currency": "USD"})
        funding = create_transfer(0, f"{ROW_COUNT}.00", credit_account=account)
        require(devnet.submit_transfer(PRIMARY, funding)[1].get("status") == "final", "the funding is not final")
        require(wait_until(lambda: get_transfer(devnet, OTHER_NODE, funding)[1].get("status") == "final", 30), "the other node lacks the funding")
        rows = [create_transfer(1, debit_account=account, memo="x" * 600) for _ in range(ROW_COUNT)]
        debit = encode_operation(0, str(uuid.uuid4()), time.time() + 120, 2, ROW_COUNT * 50, account=account.encode())
        batch = sign_batch(devnet.get_path(PRIMARY, "keys/payment.key"), devnet.send_request(OTHER_NODE, "/v1/network")[1], [debit])
        require(devnet.send_request(PRIMARY, "/v1/transfers/bulk?omit_memos=true", {"transfers": rows})[0] in (200, 202), "the bulk request was refused")
        if IS_CONTROL:
            devnet.submit_transfer(PRIMARY, create_transfer(2, f"{ROW_COUNT // 2}.00", debit_account=account))
        else:
            require(devnet.send_request(OTHER_NODE, "/v1/batches?wait=final", batch)[0] == 200, "the batch was refused")
        statuses = []

        def read_outcomes():
            response = devnet.send_request(PRIMARY, "/v1/transfers/bulk?wait=final&omit_memos=true", {"transfers": rows})[1]
            statuses[:] = [result.get("status") for result in response.get("results", [{}])]
            return set(statuses) <= {"final", "rejected"}

        require(wait_until(read_outcomes, 60), f"the rows have the statuses {set(statuses)}")
        first_rejected = statuses.index("rejected") if "rejected" in statuses else ROW_COUNT
        if "final" in statuses[first_rejected:]:
            report_result(True, f"all rows of request {attempt} have one amount; row {first_rejected} lacked funds, but {statuses[first_rejected:].count('final')} later rows were paid")
    report_result(False, "in each request, the paid rows precede the rejected ones")
