#!/usr/bin/env python3
"""The camt.053 entry of a CSV row with a `uetr` must have that UETR after a retry, as that of a pacs.008 does.

With --control, the payment is a pacs.008.
"""

from file_support import *

with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger")
    uetr = str(uuid.uuid4())
    path = write_csv(devnet, [f"{uetr},usd,member-001,usd,4.00,USD,Invoice 1"], "uetr," + CSV_HEADER)
    if IS_CONTROL:
        path = write_file(devnet, build_pacs008("P1", [build_transaction("INVOICE-1", "4.00", uetr)]))
    set_policy(devnet, 1, "closed")
    require(list_statuses(send_file(devnet, 0, path)[1]) == ["rejected"], "the first attempt is not rejected")
    set_policy(devnet, 1, "automatic")
    require(send_file(devnet, 0, path, "--retry-rejected")[0] == 0, "the retry failed")
    stated = list_values(run_client(devnet, 0, "statement", "usd", "--format", "camt.053", must_succeed=True).stdout.encode(), "UETR")
    report_result(stated != [uetr], f"the file has the UETR {uetr}, and the statement has {stated}")
