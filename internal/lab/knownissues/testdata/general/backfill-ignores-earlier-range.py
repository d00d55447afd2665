"""A node recovers its member's entries if any member holds them.

member-004 has two gaps. member-005 holds the end of the earlier one, which has a credit to member-004. No member holds its start, or the later gap.
The credited account has no posting between the gaps. The node lacks the stored balances before the later gap, as if release 0.2.0 had installed
that snapshot. With --control it has them.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until
from support import get_transfer, restart_node, send_transfers_until

NODE, HOLDER, SIGNERS = 4, 5, range(4)


def advance_pruning(devnet):
    """Send transfers until every signer has pruned an entry that follows all present ones."""
    outcome = devnet.submit_transfer(0, create_transfer(2))[1]
    require(outcome.get("status") == "final", f"a transfer is not final: {outcome}")
    send_transfers_until(devnet, lambda: all(get_history(devnet, index).get("first_position", 0) > outcome["position"] + 1 for index in SIGNERS))


def start_ready_node(devnet, index):
    devnet.start_node(index)
    require(devnet.wait_until_ready(index), f"node {index} is not ready")


def list_gaps(devnet):
    return [(gap["from"]["position"], gap["to"]["position"]) for gap in get_history(devnet, NODE).get("member_gaps", [])]


settings = {index: {"retention": "15s", "max_replay_entries": 1} for index in SIGNERS}
with found_ledger(6, settings=settings | {index: {"retention": "87600h", "max_replay_entries": 1} for index in (NODE, HOLDER)}) as devnet:
    for index in (NODE, HOLDER):
        devnet.wipe_disk(index)
    advance_pruning(devnet)
    start_ready_node(devnet, HOLDER)
    for _ in range(3):
        require(devnet.submit_transfer(0, create_transfer(2))[1].get("status") == "final", "a transfer is not final")
    payment = create_transfer(NODE)
    outcome = devnet.submit_transfer(1, payment)[1]
    require(outcome.get("status") == "final", f"the payment is not final: {outcome}")
    advance_pruning(devnet)
    devnet.stop_node(HOLDER, signal.SIGTERM)
    start_ready_node(devnet, NODE)
    require(len(list_gaps(devnet)) == 1, f"expected 1 gap: {list_gaps(devnet)}")
    posting = create_transfer(2)
    require(devnet.submit_transfer(0, posting)[1].get("status") == "final", "the transfer between the gaps is not final")
    require(wait_until(lambda: get_transfer(devnet, NODE, posting)[1].get("status") == "final", 30), f"node {NODE} lacks the transfer between the gaps")
    time.sleep(2)  # The backfill takes what the signers hold.
    devnet.stop_node(NODE, signal.SIGTERM)
    advance_pruning(devnet)
    start_ready_node(devnet, NODE)
    require(len(list_gaps(devnet)) == 2, f"expected 2 gaps: {list_gaps(devnet)}")
    if not IS_CONTROL:
        for path in Path(devnet.nodes[NODE]["data_dir"], "state").glob("gap-balances.*"):
            path.unlink()
        restart_node(devnet, NODE)
    gap_end = list_gaps(devnet)[0][1]
    start_ready_node(devnet, HOLDER)
    status, page = devnet.send_request(HOLDER, f"/v1/ledger?from={outcome['position']}&limit={gap_end - outcome['position']}")
    require(status == 200 and outcome["position"] + len(page["entries"]) >= gap_end, f"member-005 does not serve the positions from the credit to {gap_end}: {str(page)[:300]}")
    restart_node(devnet, NODE)  # The search for holders starts without a backoff.
    is_recovered = wait_until(lambda: get_transfer(devnet, NODE, payment, "member-001")[1].get("status") == "final", 15)
    report_result(not is_recovered, f"member-005 serves the end of the earlier gap; after up to 15 s the gaps are {list_gaps(devnet)}, and the look-up of the credit at position "
                  f"{outcome['position']} returns {get_transfer(devnet, NODE, payment, 'member-001')[0]}")
