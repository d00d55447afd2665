"""Keepers of release 0.4.0 store false claims, and the signers delete their copies. The payer, the only party, has an outage
beyond the retention period, and is then the only node with the memos. After the upgrade, the keepers must recover them from it.

LINDQVIST_RELEASE_4_BIN is the directory with the programs of that release. With --control the payer has no outage.
With --pruning-keepers the keepers get a retention period at their upgrade.
"""

import os
import signal
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import SHORT_DURATIONS, found_ledger, get_history, list_keepers, pay_transfers, read_events, set_history_settings, wait_for_backfill
from devnet import IS_CONTROL, get_binary, report_result, require, wait_until

MEMBER_COUNT, TRANSFER_COUNT = 8, 10
current_binary, os.environ["LINDQVIST_BIN"] = get_binary(), os.environ["LINDQVIST_RELEASE_4_BIN"]
keepers = list_keepers(MEMBER_COUNT, 0)
signers = [index for index in range(MEMBER_COUNT) if index not in keepers]

with found_ledger(MEMBER_COUNT, signers, {**SHORT_DURATIONS, "archive_keeper_count": 4},
                  {index: {"retention": "15s", "archive": "share"} for index in signers}) as devnet:
    def has_file_at(index: int, position: int) -> bool:
        names = [path.name.split("-") for path in Path(devnet.nodes[index]["data_dir"], "archive").glob("0*/*[0-9]")]
        return any(int(first) <= position < int(end) for first, end in names)

    def wait_for_pruning(indexes: list[int], position: int) -> None:
        require(wait_until(lambda: all(get_history(devnet, index).get("first_position", 0) >= position for index in indexes), 60), "the signers did not prune")

    payer = signers[0]
    account = {"id": str(uuid.uuid4()), "account": "savings", "currency": "USD"}
    require(devnet.send_request(payer, "/v1/accounts?wait=final", account)[0] == 200, "the account was not opened")
    pay_transfers(devnet, signers[1], signers[2], 3000)
    time.sleep(5)
    for index in keepers:
        devnet.signal_node(index, signal.SIGKILL)
    paid = pay_transfers(devnet, payer, payer, TRANSFER_COUNT, credit_account="savings")
    time.sleep(1)
    for index in keepers:
        devnet.stop_node(index)
        devnet.start_node(index)
    for index in keepers:
        require(devnet.wait_until_ready(index), f"keeper {index} is not ready")
    wait_for_pruning(signers, pay_transfers(devnet, signers[1], signers[2], 1)[0]["position"])
    time.sleep(5)
    require(not any(has_file_at(index, paid[0]["position"]) for index in keepers), "release 0.4.0 stored no false claim")
    require(wait_until(lambda: not any(has_file_at(index, paid[0]["position"]) for index in signers), 30), "a signer has kept the entries")

    if not IS_CONTROL:
        devnet.stop_node(payer, signal.SIGTERM)
    pay_transfers(devnet, signers[1], signers[2], 3000)
    wait_for_pruning(signers[1:], pay_transfers(devnet, signers[1], signers[2], 1)[0]["position"])
    if not IS_CONTROL:
        for index in keepers:  # Otherwise the payer could replay from them.
            devnet.signal_node(index, signal.SIGSTOP)
        devnet.start_node(payer)
        require(wait_until(lambda: get_history(devnet, payer).get("first_position", 0) > 6000, 90), "the payer did not catch up")
        for index in keepers:
            devnet.signal_node(index, signal.SIGCONT)
        require(wait_for_backfill(devnet, payer), "the payer keeps a gap")
        print("snapshot installed:", "install" in devnet.get_path(payer, "node.log").read_text())
    memos = {event["id"]: event.get("memo") for event in read_events(devnet, payer)[0]}
    require(all(memos.get(transfer["id"]) == transfer["memo"] for transfer in paid), "the payer lacks its memos")

    for index in range(MEMBER_COUNT):
        devnet.stop_node(index, signal.SIGTERM)
        devnet.nodes[index]["command"][0] = current_binary
        if index in keepers and "--pruning-keepers" in sys.argv:
            set_history_settings(devnet, index, retention="15s", archive="share")
        devnet.start_node(index)
        require(devnet.wait_until_ready(index), f"node {index} is not ready after its upgrade")
    is_repaired = wait_until(lambda: all(has_file_at(index, transfer["position"]) for index in keepers for transfer in paid), 60)
    print("repaired:", is_repaired, devnet.get_status(keepers[0]).get("archive"))
    devnet.wipe_disk(payer)
    devnet.start_node(payer)
    wait_for_backfill(devnet, payer, 40)
    memos = {event["id"]: event.get("memo") for event in read_events(devnet, payer)[0]}
    recovered_count = sum(memos.get(transfer["id"]) == transfer["memo"] for transfer in paid)
    report_result(recovered_count < TRANSFER_COUNT, f"the payer recovered {recovered_count} of {TRANSFER_COUNT} memos; history: {get_history(devnet, payer)}")
