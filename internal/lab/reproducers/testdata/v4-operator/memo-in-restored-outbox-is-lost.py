"""After a loss of every disk, only the outbox in the debtor's backup has the memos of 20 final transfers.

With --control that backup is taken after they are final.
"""

from operator_support import *

SIGNERS, NEWEST, CREDITOR, DEBTOR, TRANSFER_COUNT = [0, 1, 2, 3], 4, 5, 6, 20
PARAMETERS = {"merge_depth_ms": 5000, "epoch_grace_ms": 2000}


def count_entries_and_memos(index: int) -> tuple[int, int]:
    entries = devnet.send_request(index, f"/v1/accounts/{format_member(index)}/usd/statement")[1].get("entries", [])
    return len(entries), sum(entry.get("memo") == "invoice" for entry in entries)


def take_backup(index: int) -> None:
    devnet.get_path(index, "node.tar").unlink(missing_ok=True)
    run_client(devnet, index, "backup", "--output", "node.tar", must_succeed=True)


with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", 7, 4, PARAMETERS)
    require(devnet.submit_transfer(0, create_transfer(1))[0] == 200, "the first transfer failed")
    for index in *SIGNERS, CREDITOR:
        take_backup(index)
    for index in SIGNERS:
        devnet.signal_node(index, signal.SIGSTOP)
    transfers = [create_transfer(CREDITOR, "0.01", id=create_dated_id(), memo="invoice") for _ in range(TRANSFER_COUNT)]
    require(devnet.send_request(DEBTOR, "/v1/transfers/bulk", {"transfers": transfers})[0] < 300, "the transfers were refused")
    take_backup(DEBTOR)
    for index in SIGNERS:
        devnet.signal_node(index, signal.SIGCONT)
    require(wait_until(lambda: count_entries_and_memos(DEBTOR) == (TRANSFER_COUNT, TRANSFER_COUNT), 30), "the transfers are not final")
    if IS_CONTROL:
        take_backup(DEBTOR)
    require(devnet.submit_transfer(NEWEST, create_transfer(1))[0] == 200, "the last transfer failed")
    take_backup(NEWEST)

    for index in range(len(devnet.nodes)):
        devnet.stop_node(index)
    for index, node in enumerate(devnet.nodes):
        shutil.rmtree(node["data_dir"])
        run_program(devnet.get_path(index, ""), "restore", "--config", "node.toml", "node.tar")
        devnet.start_node(index)
    time.sleep(5)
    for index in SIGNERS[:3]:
        devnet.stop_node(index, signal.SIGTERM)
        run_program(devnet.get_path(index, ""), "override-recovery", "--config", "node.toml", "--accept-risk")
        devnet.start_node(index)
    require(wait_until(lambda: count_entries_and_memos(DEBTOR)[0] == TRANSFER_COUNT, 120), "the debtor lacks its entries")
    has_memos = wait_until(lambda: count_entries_and_memos(DEBTOR)[1] == TRANSFER_COUNT, 20)
    report_result(not has_memos, f"the debtor's statement has {count_entries_and_memos(DEBTOR)} entries and memos")
