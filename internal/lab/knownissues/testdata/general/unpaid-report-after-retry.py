"""After a node has acknowledged a retry, no node reports the ID as terminally unpaid.

A transfer is rejected with AM04, its node acknowledges a retry, and a look-up goes to the creditor's node. It is a race, so the
script tries up to 10 IDs. With --control the look-up has retry_of.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet, wait_until
from support import get_transfer

DEBTOR, CREDITOR = 0, 1
with start_devnet(4, "--network", "wan", is_lab=True) as devnet:
    for _ in range(10):
        transfer = create_transfer(CREDITOR, "1500000.00")
        rejection = devnet.submit_transfer(DEBTOR, transfer)[1]
        require(rejection.get("reason") == "AM04", f"expected AM04: {rejection}")
        require(wait_until(lambda: get_transfer(devnet, CREDITOR, transfer)[1].get("status") == "rejected", 30), "the creditor's node lacks the rejection")
        retry = transfer | {"amount": "1.00", "retry_of": rejection["position"]}
        require(devnet.send_request(DEBTOR, "/v1/transfers", retry)[0] in (200, 202), "the retry was not acknowledged")
        report = get_transfer(devnet, CREDITOR, transfer, query="?wait=final" + (f"&retry_of={rejection['position']}" if IS_CONTROL else ""))[1]
        require(devnet.submit_transfer(DEBTOR, retry)[1].get("status") == "final", "the retry is not final")
        if report.get("status") == "rejected":
            report_result(True, "after the debtor's node had acknowledged the retry, which paid, the creditor's node returned rejected")
    report_result(False, "the creditor's node reported no earlier rejection")
