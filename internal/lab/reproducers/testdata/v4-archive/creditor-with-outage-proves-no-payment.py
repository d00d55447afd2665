"""A member must obtain its paid transfer from its creditor, if no other node holds it, also after an outage of the creditor's node.

Every node prunes on release 0.3.0. The creditor's node then has an outage and catches up from a snapshot. After the upgrade,
the debtor loses its disk, and looks the transfer up. With --control the creditor has no outage.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "v4-archive"))
from archive_support import *

DEBTOR, CREDITOR = 4, 5
with create_workspace() as workspace:
    devnet = start_ledger(workspace, 6, {index: {"retention": "15s", "max_replay_entries": 1} for index in range(6)}, get_previous_binary())

    def prune_all(indexes):
        position = pay_transfers(devnet, 1, 2, 300)[-1]["position"]
        require(wait_until(lambda: all(get_history(devnet, index).get("first_position", 0) > position for index in indexes), 70), "the nodes did not prune")

    path = f"/v1/transfers/{format_member(DEBTOR)}/{pay_transfers(devnet, DEBTOR, CREDITOR, 1)[0]['id']}"
    prune_all(range(6))
    if not IS_CONTROL:
        devnet.stop_node(CREDITOR, signal.SIGTERM)
    prune_all(range(5))
    if not IS_CONTROL:
        devnet.start_node(CREDITOR)
        require(wait_until(lambda: "installed a snapshot" in devnet.get_path(CREDITOR, "node.log").read_text(), 40), "the creditor installed no snapshot")
        wait_until_all_ready(devnet, [CREDITOR])
    prune_all(range(6))
    for index in range(6):
        upgrade_node(devnet, index)
    activate_version(devnet, list(range(6)))
    devnet.wipe_disk(DEBTOR)
    devnet.start_node(DEBTOR)
    is_final = wait_until(lambda: devnet.send_request(DEBTOR, path)[1].get("status") == "final", 50)
    report_result(not is_final, f"the debtor's node gives {str(devnet.send_request(DEBTOR, path))[:300]}; the creditor's node gives {devnet.send_request(CREDITOR, path)[1].get('status')}")
