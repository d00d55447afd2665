#!/usr/bin/env python3
"""The transfers that only an excluded node of a member with three nodes acknowledged must get entries after it returns.

Usage: check_handoff.py STEP... The steps run while that node is down: remove, replace, promote, stop-primary, stop-secondary, remove-former-primary.
With the first step former-primary, the node with the transfers is the primary, and the others promote secondary 2.
"""

import record_support  # noqa: F401
from operator_support import *

ROW_COUNT = 300

with start_devnet(6, "--secondaries", 1, is_lab=True) as devnet:
    primary, secondary, holder = 0, 6, add_secondary(devnet, 0, 2)
    if sys.argv[1] == "former-primary":
        primary, holder = holder, primary
    others = [node for node in range(len(devnet.nodes)) if node != holder]
    for node in others:
        devnet.signal_node(node, signal.SIGKILL)
    time.sleep(0.2)
    rows = [create_transfer(1, memo="invoice", expires_at=format_time(time.time() + 5)) for _ in range(ROW_COUNT)]
    status, response = devnet.send_request(holder, "/v1/transfers/bulk", {"transfers": rows})
    require(status == 200 and all(result.get("status") == "pending" for result in response["results"]), f"the rows got {status}: {str(response)[:300]}")
    devnet.stop_node(holder)
    for node in others:
        devnet.start_node(node)
    wait_until_all_ready(devnet, others)
    for step in sys.argv[1:]:
        arguments = {"remove": ("remove-secondary", 2), "promote": ("promote-secondary", 1), "remove-former-primary": ("remove-secondary", 1), "former-primary": ("promote-secondary", 2)}.get(step)
        if arguments:
            result = run_governance(devnet, secondary if step == "promote" else primary, *arguments)
            require(result.returncode == 0, f"{step}: {result.stderr}")
            primary, secondary = (secondary, primary) if step == "promote" else (primary, secondary)
            time.sleep(2)
            wait_until_all_ready(devnet, [primary])
        elif step == "replace":
            add_secondary(devnet, primary, 2)
        else:
            devnet.stop_node(primary if step == "stop-primary" else secondary)
    devnet.start_node(holder)
    start_time, ids = time.time(), {row["id"] for row in rows}
    is_complete = wait_until(lambda: time.sleep(1) or ids <= {entry["id"] for entry in devnet.read_ledger(1)}, 70)
    report_result(not is_complete, f"{sys.argv[1:]}: {len(ids & {entry['id'] for entry in devnet.read_ledger(1)})} of {ROW_COUNT} entries after {time.time() - start_time:.0f} s; "
                  f"the holder responds {devnet.send_request(holder, '/v1/transfers', rows[0])[1].get('detail')}")
