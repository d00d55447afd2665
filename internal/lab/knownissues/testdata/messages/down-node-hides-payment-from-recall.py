"""A camt.056 at the secondary, for a payment that only the stopped primary has, recalls an earlier one. With --control, the primary restarts first."""
from support import *
from messages import *

PRIMARY, SECONDARY, OTHER_NODES = 0, 4, range(1, 5)
with start_devnet(4, "--secondaries", 1) as devnet:
    def submit_rent(amount, message_id, query=""):
        return send_message(devnet, PRIMARY, build_transfer_message([build_transaction("RENT", amount, uuid.uuid4())], message_id), query)[0]
    require(submit_rent("100.00", "M1", "wait=final") == 200, "the first payment failed")
    for index in OTHER_NODES:
        devnet.signal_node(index, signal.SIGSTOP)
    require(submit_rent("300.00", "M2") == 202, "the second payment is not pending")
    for index in (PRIMARY, *OTHER_NODES):
        devnet.stop_node(index)
    restarted_nodes = (PRIMARY, *OTHER_NODES) if IS_CONTROL else OTHER_NODES
    for index in restarted_nodes:
        devnet.start_node(index)
    require(all(map(devnet.wait_until_ready, restarted_nodes)), "the nodes are not ready")
    status, text = send_message(devnet, SECONDARY, build_recall_message("RENT"), "wait=final")
    print(status, find_values(text, "TxSts") or text)
    amounts = [entry["amount"] for entry in devnet.read_ledger(SECONDARY) if entry["type"] == "recall" and entry["status"] == "final"]
    report_result("100.00" in amounts, f"the camt.056 got {status}, and the recalled amounts are {amounts}")
