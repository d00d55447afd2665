"""An altered backup is refused unless every entry is right, and a restore causes no double payment.

A pruning node's member pays 500 USD and receives 500 USD, and the duplicate window passes. Both entries are removed from the member history in an unsigned backup,
whose ID index gets an empty run for the pruned positions, and claims to cover all history. After the restore the client repeats the payment.
With --control the ID index is not edited.
"""

import re
import struct
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history
from devnet import IS_CONTROL, TERMINAL_STATUSES, create_transfer, report_result, require, wait_until
from support import compute_checksum, read_backup, restore_unsigned_backup, send_transfers_until

NODE, SEGMENT_HEADER_SIZE_BYTES, RECORD_HEADER_SIZE_BYTES, SYNC_MARKER_SIZE = 4, 20, 16, 0xFFFFFFFF
FRAME_HEADER_SIZE_BYTES, UINT_PATTERN = 12, rb"[\x80-\xff]*[\x00-\x7f]"


def remove_entries(segment, removed_ids):
    """Return the segment of state/history.v2/log/ with an empty list in each record that holds one of removed_ids."""
    number, salt = struct.unpack_from("<II", segment, 4)
    output, offset = bytearray(segment[:SEGMENT_HEADER_SIZE_BYTES]), SEGMENT_HEADER_SIZE_BYTES
    while size_bytes := int.from_bytes(segment[offset:offset + 4], "little"):
        offset += RECORD_HEADER_SIZE_BYTES
        if size_bytes == SYNC_MARKER_SIZE:
            continue
        payload, offset = segment[offset:offset + size_bytes], offset + size_bytes
        if any(uuid.UUID(removed_id).bytes in payload for removed_id in removed_ids):
            payload = re.match(rb"(?:[\x80-\xff]*[\x00-\x7f]){6}", payload)[0] + b"\0"  # The six integers of the record's range.
        header = struct.pack("<II", len(payload), SEGMENT_HEADER_SIZE_BYTES)
        header += compute_checksum((salt ^ len(output)) - 1, header)
        output += header + compute_checksum((number << 20 ^ len(output)) - 1, header + payload) + payload
    return bytes(output)


def clear_first_indexed_position(content, base_prefix):
    """Zero FirstIndexedPosition and FirstIndexedSlot in the first frame of content. base_prefix is the encoding of the three integers before them."""
    frame_end = FRAME_HEADER_SIZE_BYTES + int.from_bytes(content[:4], "little")
    payload = re.sub(re.escape(base_prefix) + UINT_PATTERN * 2, lambda _: base_prefix + b"\0\0", content[FRAME_HEADER_SIZE_BYTES:frame_end], count=1)
    header = struct.pack("<I", len(payload)) + compute_checksum(0, payload)
    return header + compute_checksum(0, header) + payload + content[frame_end:]


def encode_empty_run(end_position, hash_key):
    """Return a file of state/ids/ that covers the positions below end_position, and has no ID and no filter."""
    page, page_count = bytes(4092), end_position // 112 + 1
    footer = struct.pack("<QQ16sQQQII", 0, end_position, hash_key, 0, page_count, 0, 0, 1)
    return b"".join(page + compute_checksum(index ^ end_position, page) for index in range(page_count)) + footer + compute_checksum(0, footer)


with found_ledger(5, settings={NODE: {"retention": "15s"}}) as devnet:
    payment, credit = create_transfer(1, "500.00"), create_transfer(NODE, "500.00")
    outcomes = [devnet.submit_transfer(NODE, payment)[1], devnet.submit_transfer(1, credit)[1]]
    require(all(outcome.get("status") == "final" for outcome in outcomes), f"the outcomes are {outcomes}")
    send_transfers_until(devnet, lambda: get_history(devnet, NODE).get("first_indexed_position", 0) > outcomes[1]["position"])
    files = read_backup(devnet, NODE)
    files |= {name: remove_entries(content, (payment["id"], credit["id"])) for name, content in files.items() if name.startswith("state/history.v2/log/")}
    if not IS_CONTROL:
        require("state/coverage" in files, f"the backup lacks state/coverage: {list(files)}")
        base_prefix = re.match(UINT_PATTERN * 3, files["state/coverage"][FRAME_HEADER_SIZE_BYTES:])[0]
        files |= {name: clear_first_indexed_position(files[name], base_prefix) for name in ("state/coverage", "state/savepoint")}
        first_run = min(name for name in files if name.startswith("state/ids/"))
        first_position, _, hash_key = struct.unpack("<QQ16s", files[first_run][-68:-36])
        files[f"state/ids/{0:016x}-{first_position:016x}.run"] = encode_empty_run(first_position, hash_key)
    restore = restore_unsigned_backup(devnet, NODE, files)
    if restore.returncode != 0:
        report_result(False, f"restore refused the file: {restore.stderr}")
    devnet.start_node(NODE)
    responses = []

    def submit_repeat():
        responses.append(devnet.submit_transfer(NODE, payment))
        return responses[-1][1].get("status") in TERMINAL_STATUSES

    require(devnet.wait_until_ready(NODE), "the restored node is not ready")
    wait_until(submit_repeat, 30)
    status, repeat = responses[-1]
    require(status != 0, "the restored node did not respond")
    time.sleep(1)
    positions = [entry["position"] for entry in devnet.read_ledger(0) if entry["id"] == payment["id"]]
    report_result(len(positions) > 1, f"restore exited with 0; the repeat returned {status} {repeat.get('status')}, and the ID has the positions {positions}")
