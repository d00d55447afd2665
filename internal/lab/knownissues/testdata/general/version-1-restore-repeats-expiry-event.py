"""An expiry has one event.

In protocol version 1, a backup holds a pending transfer, which then expires. After the restore, a consumer that resumes
from the cursor of that event gets it again. --control takes the backup after the expiry.
"""

import json
import signal
import subprocess
import time
from datetime import datetime, timedelta, timezone

from ceremony_ledger import found_ledger, run_program, upgrade_node
from devnet import IS_CONTROL, create_transfer, get_binary, report_result, require

with found_ledger(4, parameters={}, is_released=True) as devnet:
    def take_backup():
        require(devnet.run_command(0, "backup", "--output", devnet.directory / "node.tar").returncode == 0, "the backup failed")

    def read_next_event(cursor):
        command = [get_binary(), "events", "--json", "--count", "1", "--cursor", cursor, "--api-url", devnet.nodes[0]["api_url"], "--token-file", devnet.get_path(0, "api.token")]
        try:
            return json.loads(subprocess.run(command, capture_output=True, check=True, timeout=20).stdout)
        except subprocess.TimeoutExpired:
            return {}

    for index in range(4):
        upgrade_node(devnet, index)
    for index in (1, 2, 3):
        devnet.signal_node(index, signal.SIGSTOP)
    time.sleep(2)
    transfer = create_transfer(1, expires_at=(datetime.now(timezone.utc) - timedelta(seconds=1)).isoformat(timespec="milliseconds"))
    require(devnet.send_request(0, "/v1/transfers", transfer)[0] == 202, "the transfer is not pending")
    if not IS_CONTROL:
        take_backup()
    for index in (1, 2, 3):
        devnet.signal_node(index, signal.SIGCONT)
    require(devnet.submit_transfer(0, transfer)[1].get("status") == "expired", "the transfer did not expire")
    first_event = read_next_event("0")
    require(first_event.get("event") == "expiry", "the consumer got no expiry event")
    if IS_CONTROL:
        take_backup()
    devnet.stop_node(0)
    devnet.wipe_disk(0)
    run_program(devnet.get_path(0, ""), "restore", "--config", "node.toml", devnet.directory / "node.tar")
    devnet.start_node(0)
    require(devnet.wait_until_ready(0), "the restored node is not ready")
    second_event = read_next_event(first_event["cursor"])
    report_result(second_event.get("id") == transfer["id"], f"the cursors of the attempt's expiry events are {first_event['cursor']} and {second_event.get('cursor')}")
