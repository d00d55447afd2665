"""A repeat never pays twice, at any node and at any age.

A member pays and loses its disk. Every other node prunes the payment, and the duplicate window passes. The node restarts with
history.accept_unverifiable_ids = true, and the client sends the ID again, for another creditor. With --control the setting stays false.
With --creditor-down it repeats the request while the creditor's node is down, which pays nothing.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history
from devnet import IS_CONTROL, TERMINAL_STATUSES, create_transfer, report_result, require, wait_until
from support import send_transfers_until

NODE = 4
with found_ledger(5, settings={index: {"retention": "15s", "max_replay_entries": 1} for index in range(5)}) as devnet:
    payment = create_transfer(1, "500.00")
    outcome = devnet.submit_transfer(NODE, payment)[1]
    require(outcome.get("status") == "final", f"the payment is not final: {outcome}")
    devnet.wipe_disk(NODE)
    send_transfers_until(devnet, lambda: all(get_history(devnet, index).get("first_indexed_position", 0) > outcome["position"] for index in range(4)))
    if not IS_CONTROL:
        config_file = devnet.get_path(NODE, "node.toml")
        config_text = re.sub(r"(?m)^accept_unverifiable_ids = .*\n", "", config_file.read_text())
        config_file.write_text(config_text.replace("[history]\n", "[history]\naccept_unverifiable_ids = true\n"))
    devnet.start_node(NODE)
    require(devnet.wait_until_ready(NODE) and get_history(devnet, NODE).get("member_gaps"), f"node {NODE} is not ready with a gap: {devnet.get_status(NODE)}")
    if "--creditor-down" in sys.argv:
        devnet.stop_node(1)
    else:
        payment = create_transfer(2, "500.00", id=payment["id"])
    responses = []

    def submit_repeat():
        responses.append(devnet.submit_transfer(NODE, payment))
        return responses[-1][1].get("status") in TERMINAL_STATUSES

    wait_until(submit_repeat, 8)
    status, repeat = responses[-1]
    require(status != 0, f"node {NODE} did not respond")
    report_result(repeat.get("status") == "final" and repeat["position"] != outcome["position"],
                  f"the ID was paid at position {outcome['position']}; its repeat returned {status} {repeat.get('code') or repeat.get('status')} with position {repeat.get('position')}")
