#!/usr/bin/env python3
"""A removed member must still get the report of a message's paid transactions if another of them was reserved at the removal.

With --control, the creditor accepts that transaction before the removal.
"""

from file_support import *

MEMBER = 4

with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", member_count=5)
    set_policy(devnet, 1, "require_acceptance")
    uetrs = [str(uuid.uuid4()) for _ in range(2)]
    message = build_pacs008("M1", [build_transaction(f"INVOICE-{index}", "1.00", uetr, MEMBER, index) for index, uetr in enumerate(uetrs)])
    require(list_values(post_message(devnet, MEMBER, message, "wait=reserved")[1], "TxSts") == ["ACSC", "PDNG"], "the first report has other statuses")
    if IS_CONTROL:
        run_client(devnet, 1, "transfer", "accept", f"{format_member(MEMBER)}/{uetrs[1]}", must_succeed=True)
    require_enactment(devnet, [0, 1, 2, 3], "--remove", format_member(MEMBER))
    time.sleep(3)
    status, body = post_message(devnet, MEMBER, message, "timeout=3s")
    _, results, error_text = send_file(devnet, MEMBER, write_file(devnet, message), "--timeout", "5s")
    print(error_text)
    report_result(list_statuses(results)[:1] != ["final"] or status not in (200, 202), f"the command reports {list_statuses(results)}, and the route responds with {status}")
