"""Keepers of release 0.4.0 store false claims, and the signers delete their copies. After the upgrade, the keepers must hold the entries whole.

LINDQVIST_RELEASE_4_BIN is the directory with the programs of that release. With --control the signers keep their copies.
The payer then loses its disk, and must recover its memos from the keepers.
"""

import os
import signal
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import SHORT_DURATIONS, found_ledger, get_history, list_keepers, pay_transfers, read_events, wait_for_backfill
from devnet import IS_CONTROL, get_binary, report_result, require, wait_until

MEMBER_COUNT, TRANSFER_COUNT = 8, 10
require("LINDQVIST_RELEASE_4_BIN" in os.environ, "LINDQVIST_RELEASE_4_BIN is not set")
current_binary, os.environ["LINDQVIST_BIN"] = get_binary(), os.environ["LINDQVIST_RELEASE_4_BIN"]
keepers = list_keepers(MEMBER_COUNT, 0)
signers = [index for index in range(MEMBER_COUNT) if index not in keepers]
pruning_nodes = [] if IS_CONTROL else signers

with found_ledger(MEMBER_COUNT, signers, {**SHORT_DURATIONS, "archive_keeper_count": 4},
                  {index: {"retention": "15s", "archive": "share"} for index in pruning_nodes}) as devnet:
    def has_file_at(index: int, position: int) -> bool:
        names = [path.name.split("-") for path in Path(devnet.nodes[index]["data_dir"], "archive").glob("0*/*[0-9]")]
        return any(int(first) <= position < int(end) for first, end in names)

    payer = signers[0]
    account = {"id": str(uuid.uuid4()), "account": "savings", "currency": "USD"}
    require(devnet.send_request(payer, "/v1/accounts?wait=final", account)[0] == 200, "the account was not opened")
    pay_transfers(devnet, signers[1], signers[2], 3000)
    time.sleep(5)
    for index in keepers:
        devnet.signal_node(index, signal.SIGKILL)  # The first commit after the restart must have the payer's entries.
    paid = pay_transfers(devnet, payer, payer, TRANSFER_COUNT, credit_account="savings")
    time.sleep(1)
    for index in keepers:
        devnet.stop_node(index)
        devnet.start_node(index)
    for index in keepers:
        require(devnet.wait_until_ready(index), f"keeper {index} is not ready")
    end_position = pay_transfers(devnet, signers[1], signers[2], 1)[0]["position"]
    require(wait_until(lambda: all(get_history(devnet, index).get("first_position", 0) >= end_position for index in pruning_nodes), 60), "the signers did not prune")
    time.sleep(5)
    require(not any(has_file_at(index, paid[0]["position"]) for index in keepers), "release 0.4.0 stored no false claim")
    require(wait_until(lambda: not any(has_file_at(index, paid[0]["position"]) for index in signers), 30), "a signer has kept the entries")

    for index in range(MEMBER_COUNT):
        devnet.stop_node(index, signal.SIGTERM)
        devnet.nodes[index]["command"][0] = current_binary
        devnet.start_node(index)
        require(devnet.wait_until_ready(index), f"node {index} is not ready after its upgrade")
    wait_until(lambda: all(has_file_at(index, transfer["position"]) for index in keepers for transfer in paid), 60)
    devnet.wipe_disk(payer)
    devnet.start_node(payer)
    wait_for_backfill(devnet, payer, 50)
    memos = {event["id"]: event.get("memo") for event in read_events(devnet, payer)[0]}
    recovered_count = sum(memos.get(transfer["id"]) == transfer["memo"] for transfer in paid)
    report_result(recovered_count < TRANSFER_COUNT, f"the payer recovered {recovered_count} of {TRANSFER_COUNT} memos; history: {get_history(devnet, payer)}")
