"""A camt.056 at the secondary, for a payment that is pending at the primary, recalls an earlier one. With --control, it goes to the primary."""
from support import *
from messages import *

with start_devnet(4, "--secondaries", 1) as devnet:
    require(send_message(devnet, 0, build_transfer_message([build_transaction("RENT", "100.00", uuid.uuid4())], "M1"), "wait=final")[0] == 200, "the first payment failed")
    time.sleep(1)
    for index in (2, 3):
        devnet.signal_node(index, signal.SIGSTOP)
    require(send_message(devnet, 0, build_transfer_message([build_transaction("RENT", "300.00", uuid.uuid4())], "M2"))[0] == 202, "the second payment is not pending")
    time.sleep(1)
    status, text = send_message(devnet, 0 if IS_CONTROL else 4, build_recall_message("RENT"))
    print(status, find_values(text, "TxSts") or text)
    for index in (2, 3):
        devnet.signal_node(index, signal.SIGCONT)
    time.sleep(5)
    amounts = [entry["amount"] for entry in devnet.read_ledger(0) if entry["type"] == "recall" and entry["status"] == "final"]
    report_result("100.00" in amounts, f"the camt.056 got {status}, and the recalled amounts are {amounts}")
