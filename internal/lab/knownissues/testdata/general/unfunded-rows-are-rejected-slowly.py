"""Every accepted transfer has a terminal status within 12 s.

A bulk request of 20,000 rows with memos of 2,000 bytes debits an empty account. With --control the account is funded.
"""

import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, TERMINAL_STATUSES, create_transfer, report_result, require, start_devnet
from support import get_transfer

ROW_COUNT, LIMIT_S = 20_000, 12
with start_devnet(4, "--network", "wan", is_lab=True) as devnet:
    devnet.send_request(0, "/v1/accounts?wait=final", {"id": str(uuid.uuid4()), "account": "payroll", "currency": "USD"})
    if IS_CONTROL:
        require(devnet.submit_transfer(0, create_transfer(0, f"{ROW_COUNT}.00", credit_account="payroll"))[1].get("status") == "final", "the funding is not final")
    rows = [create_transfer(1, debit_account="payroll", memo="x" * 2000) for _ in range(ROW_COUNT)]
    status, response = devnet.send_request(0, "/v1/transfers/bulk?omit_memos=true", {"transfers": rows})
    require(status == 200 and "error" not in response["results"][-1], f"the bulk request returned {status}: {str(response)[-300:]}")
    start_time_s = time.monotonic()
    last_status = get_transfer(devnet, 0, rows[-1], query=f"?wait=final&timeout={LIMIT_S}s")[1].get("status")
    report_result(last_status not in TERMINAL_STATUSES, f"{time.monotonic() - start_time_s:.1f} s after the acknowledgment, the last row is {last_status}")
