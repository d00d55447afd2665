"""D6, and docs/runbook.md, which gives an identity key's exposure as "Connects as the member": that key cannot decide a payment's outcome.

A mock peer replaces the stopped node of member-004, which has a working payment key. It sends the producers a batch with two expiry markers under the identity key.
One holds an invented attempt of a future ID, and the other has a future ID as its own. The node then restarts, and submits both IDs.
With --control the markers name other IDs, and --version-3 runs that protocol version instead of 2. Needs go, LINDQVIST_SOURCE, which it does not modify, and the Python package `cryptography`.
"""

import base64
import json
import os
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet, wait_until
from support import encode_operation, sign_batch

NODE, MARKER_MASK, MARKER_KIND, EXPIRED_ATTEMPT_TAG = 4, uuid.UUID("6b1de752-93ac-c83f-25d1-7a0eb649f384").int, 7, 5


def encode_marker(marker_id, extensions=None):
    return encode_operation(NODE, marker_id, time.time() + 120, NODE, 0, MARKER_KIND, b"", bytes(3), extensions=extensions)


def build_batch_sender(output_directory):
    overlay_file, binary = output_directory / "overlay.json", output_directory / "batch-sender"
    source_file = Path(__file__).resolve().with_name("batch-sender") / "main.go"
    source_directory = Path(os.environ["LINDQVIST_SOURCE"]).resolve()
    overlay_file.write_text(json.dumps({"Replace": {str(source_directory / "cmd/batch-sender/main.go"): str(source_file)}}))
    build = subprocess.run(["go", "build", "-overlay", overlay_file, "-o", binary, "./cmd/batch-sender"], cwd=source_directory, capture_output=True, text=True)
    require(build.returncode == 0, f"go build failed: {build.stderr}")
    return binary


with start_devnet(5, "--signers", 4, "--producers", 4, "--protocol-version", 3 if "--version-3" in sys.argv else 2, is_lab=True) as devnet:
    binary = build_batch_sender(devnet.directory)
    transfers = [create_transfer(1, "500.00") for _ in range(2)]
    canceled_id, consumed_id = (str(uuid.uuid4()) if IS_CONTROL else transfer["id"] for transfer in transfers)
    invented_attempt = encode_operation(NODE, canceled_id, time.time() + 10 * 365 * 86400, 1, 50000)
    markers = [encode_marker(str(uuid.UUID(int=uuid.UUID(canceled_id).int ^ MARKER_MASK)), {EXPIRED_ATTEMPT_TAG: invented_attempt}), encode_marker(consumed_id)]
    batch = sign_batch(devnet.get_path(NODE, "keys/identity.key"), devnet.send_request(0, "/v1/network")[1], markers)
    devnet.stop_node(NODE, signal.SIGTERM)
    with subprocess.Popen([binary, devnet.get_path(NODE, "node.toml")], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sender:
        try:
            sender.stdin.write(base64.b64decode(batch["batch"]))
            sender.stdin.close()
            require(sender.stdout.readline() == b"sent\n", "batch-sender reached no producer")
            wait_until(lambda: len(devnet.read_ledger(0)) >= 2, 20)
        finally:
            sender.kill()
    entry_count = len(devnet.read_ledger(0))
    devnet.start_node(NODE)
    require(devnet.wait_until_ready(NODE) and wait_until(lambda: len(devnet.read_ledger(NODE)) >= entry_count, 30), f"node {NODE} did not catch up")
    outcomes = [(status, response.get("code", response.get("status"))) for status, response in (devnet.submit_transfer(NODE, transfer) for transfer in transfers)]
    report_result(outcomes != [(200, "final")] * 2, f"the ledger took {entry_count} markers; the member's two transfers, never sent before, return {outcomes}")
