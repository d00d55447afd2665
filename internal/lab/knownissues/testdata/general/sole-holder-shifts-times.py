"""After the backfill, look-ups and statements are as after a replay, and no peer can alter an entry.

On a ledger that began on protocol version 1, the signers prune, and only member-005 keeps all history. The slot of one chain block is lowered in its state/heights.v1 and its chain log,
with valid checksums, and it hides the certificates of the three blocks before that one. member-004, which has a payment in that block, recovers from a lost disk. With --control no file is altered.
"""

import re
import signal
import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history, wait_for_backfill
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until
from support import compute_checksum, encode_uint, get_transfer, restart_node, send_transfers_until

NODE, HOLDER, ELEMENT_SIZE_BYTES, RECORD_HEADER_SIZE_BYTES = 4, 5, 64, 16


def write_at(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def lower_slot(state_directory, position):
    """Lower the slot of the chain block that holds position by 1, and hide the preceding certificates."""
    heights = bytearray((state_directory / "heights.v1").read_bytes())
    start = next(start for start in range(0, len(heights), ELEMENT_SIZE_BYTES) if int.from_bytes(heights[start + 40:start + 48], "little") > position)
    block_hash, slot, _, segment_number, offset, size_bytes = struct.unpack_from("<32sQQIII", heights, start)
    false_slot = slot - 1
    require(len(encode_uint(false_slot)) == len(encode_uint(slot)), f"the encoding of slot {slot} would become shorter")
    struct.pack_into("<Q", heights, start + 32, false_slot)
    heights[start + 60:start + 64] = compute_checksum(start // ELEMENT_SIZE_BYTES, heights[start:start + 60])
    write_at(state_directory / "heights.v1", start, heights[start:start + ELEMENT_SIZE_BYTES])
    earlier_start = start - 4 * ELEMENT_SIZE_BYTES
    require(earlier_start >= 0, "fewer than four chain blocks precede the payment")
    for hidden in range(earlier_start + ELEMENT_SIZE_BYTES, start, ELEMENT_SIZE_BYTES):  # Each gets the location of the earlier record.
        heights[hidden + 48:hidden + 60] = heights[earlier_start + 48:earlier_start + 60]
        heights[hidden + 60:hidden + 64] = compute_checksum(hidden // ELEMENT_SIZE_BYTES, heights[hidden:hidden + 60])
        write_at(state_directory / "heights.v1", hidden, heights[hidden:hidden + ELEMENT_SIZE_BYTES])

    segment_file = next(path for path in (state_directory / "chain").iterdir() if path.read_bytes()[:8] == b"LRL\1" + struct.pack("<I", segment_number))
    segment, payload_offset = bytearray(segment_file.read_bytes()), offset + RECORD_HEADER_SIZE_BYTES
    payload = bytes(segment[payload_offset:payload_offset + size_bytes])
    require(block_hash + encode_uint(slot) in payload, f"the chain record lacks slot {slot}")
    payload = payload.replace(block_hash + encode_uint(slot), block_hash + encode_uint(false_slot), 1)
    write_at(segment_file, offset + 12, compute_checksum((segment_number << 20 ^ offset) - 1, segment[offset:offset + 12] + payload) + payload)


with found_ledger(6, is_released=True) as devnet:
    require(wait_until(lambda: devnet.get_status(NODE)["checkpoint"]["height"] > 8, 30), "the chain has no 8 blocks")
    payment = create_transfer(1)
    outcome = devnet.submit_transfer(NODE, payment)[1]
    require(outcome.get("status") == "final", f"the payment is not final: {outcome}")
    devnet.upgrade_old_ledger()
    for index, node in enumerate(devnet.nodes):
        devnet.stop_node(index, signal.SIGTERM)
        if index != HOLDER:
            config_file = devnet.get_path(index, "node.toml")
            config_text = re.sub(r"(?m)^(\[history\]|retention = .*|max_replay_entries = .*)\n", "", config_file.read_text())
            config_file.write_text(config_text + '\n[history]\nretention = "15s"\nmax_replay_entries = 1\n')
    for index in range(6):
        devnet.start_node(index)
    require(all(map(devnet.wait_until_ready, range(6))), "an upgraded node is not ready")
    devnet.wipe_disk(NODE)
    send_transfers_until(devnet, lambda: all(get_history(devnet, index).get("first_position", 0) > outcome["position"] for index in range(4)))
    restart_node(devnet, HOLDER)  # That empties its caches. A restart after the change would rewrite heights.v1 from the commit records.
    if not IS_CONTROL:
        lower_slot(Path(devnet.nodes[HOLDER]["data_dir"], "state"), outcome["position"])
    devnet.start_node(NODE)
    is_complete = wait_for_backfill(devnet, NODE, 45)
    require(get_history(devnet, NODE).get("first_position", 0) > outcome["position"], f"node {NODE} did not start from a snapshot")
    require(is_complete or not IS_CONTROL, "the backfill from an intact holder did not end")
    served_time = get_transfer(devnet, NODE, payment, "member-004")[1].get("time")
    is_disputed = devnet.send_request(NODE, "/v1/accounts/member-004/usd/statement")[1].get("has_disputed_times", False)
    report_result(served_time not in (None, outcome["time"]) and not is_disputed,
                  f"the payment's time is {outcome['time']}; after the backfill the node serves {served_time}, with has_disputed_times={is_disputed}")
