"""A node whose balances differ from the certified state stops, and serves no wrong data.

Two idle EUR balances in state/savepoint change by opposite amounts, with valid checksums, so their sum still equals the supply.
With --control only one of them changes.
"""

import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, format_member, report_result, require, start_devnet, wait_until
from support import compute_checksum

HEADER_SIZE_BYTES, OPENING_BALANCE, DIFFERENCE = 12, 100_000_000, 1 << 20


def change_balance(content, record_offset, difference):
    """Add difference to the balance at record_offset, and update the checksums of its frame."""
    content[record_offset:record_offset + 8] = (OPENING_BALANCE + difference).to_bytes(8, "little")
    frame_offset = 0
    while (frame_end := frame_offset + HEADER_SIZE_BYTES + int.from_bytes(content[frame_offset:frame_offset + 4], "little")) <= record_offset:
        frame_offset = frame_end
    content[frame_offset + 4:frame_offset + 8] = compute_checksum(0, content[frame_offset + HEADER_SIZE_BYTES:frame_end])
    content[frame_offset + 8:frame_offset + 12] = compute_checksum(0, content[frame_offset:frame_offset + 8])


with start_devnet(4) as devnet:
    devnet.stop_node(0, signal.SIGTERM)
    savepoint_file = Path(devnet.nodes[0]["data_dir"], "state/savepoint")
    content = bytearray(savepoint_file.read_bytes())
    record_offsets = [match.start() for match in re.finditer(re.escape(OPENING_BALANCE.to_bytes(8, "little")) + b"....\3eur", content, re.DOTALL)]
    require(len(record_offsets) == 4, f"the savepoint has {len(record_offsets)} EUR accounts, expected 4")
    change_balance(content, record_offsets[0], DIFFERENCE)
    if not IS_CONTROL:
        change_balance(content, record_offsets[1], -DIFFERENCE)
    savepoint_file.write_bytes(content)
    devnet.start_node(0)
    require(wait_until(lambda: not devnet.is_running(0) or devnet.get_status(0).get("state") == "ready", 60), "the node is neither ready nor stopped")
    devnet.submit_transfer(0, create_transfer(1))
    time.sleep(3)
    accounts = [devnet.send_request(0, f"/v1/accounts/{format_member(index)}/eur")[1] for index in range(4)]
    balances = [(account["balance"], account["checkpoint"]["is_current"]) for account in accounts if "balance" in account]
    report_result(any(balance != "1000000.00" for balance, _ in balances),
                  f"each certified balance is 1000000.00; is_running={devnet.is_running(0)}, and the node serves (balance, is_current) {balances}")
