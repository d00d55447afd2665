"""An acknowledged transfer reaches a terminal status with no further request.

The secondary node acknowledges a transfer, and is paused before any producer has it. The member revokes its payment key and registers another node
under that number, and the first resumes. With --control the key is not revoked.
"""

import json
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, TERMINAL_STATUSES, create_transfer, report_result, require, start_devnet, wait_until
from support import format_time, get_transfer, require_governance, run_offline, signal_nodes

PRIMARY, SECONDARY, PRODUCERS, LIFETIME_S = 0, 4, range(4), 10
with start_devnet(4, "--secondaries", 1) as devnet:
    require(devnet.submit_transfer(SECONDARY, create_transfer(1))[1].get("status") == "final", "the first transfer is not final")
    signal_nodes(devnet, PRODUCERS, signal.SIGSTOP)
    time.sleep(0.1)
    expiry_s = time.time() + LIFETIME_S
    transfer = create_transfer(1, expires_at=format_time(expiry_s))
    status, response = devnet.send_request(SECONDARY, "/v1/transfers", transfer)
    require(status == 202, f"the secondary node returned {status}: {response}")
    devnet.signal_node(SECONDARY, signal.SIGSTOP)
    for index in PRODUCERS:  # The batch in their sockets is lost.
        devnet.stop_node(index)
    for index in PRODUCERS:
        devnet.start_node(index)
    require(all(map(devnet.wait_until_ready, PRODUCERS)), "the producers are not ready")
    if not IS_CONTROL:
        require_governance(devnet, PRIMARY, "revoke-payment-key")
    directory = devnet.directory / "replacement"
    directory.mkdir()
    shutil.copy(devnet.genesis_file, directory)
    address = json.loads(Path(devnet.genesis_file).read_text())["configuration"]["members"][SECONDARY]["address"]
    keygen = run_offline("keygen", "secondary", "--member", "member-000", "--address", address, directory=directory)
    require(keygen.returncode == 0, f"keygen secondary failed: {keygen.stderr}")
    require_governance(devnet, PRIMARY, "update", "--keys", directory / "secondary.json")
    require(wait_until(lambda: all(devnet.get_status(index).get("checkpoint", {}).get("epoch") == (1 if IS_CONTROL else 2) for index in PRODUCERS), 30), "the change was not enacted")
    devnet.signal_node(SECONDARY, signal.SIGCONT)

    def list_reports():
        return [(status, body.get("code") or body.get("status")) for status, body in (get_transfer(devnet, index, transfer) for index in (PRIMARY, SECONDARY))]

    is_terminal = wait_until(lambda: any(state in TERMINAL_STATUSES for _, state in list_reports()), max(0, expiry_s - time.time()) + 20)
    report_result(not is_terminal, f"up to 20 s after the expiry of an acknowledged transfer, the primary and the secondary node return {list_reports()}")
