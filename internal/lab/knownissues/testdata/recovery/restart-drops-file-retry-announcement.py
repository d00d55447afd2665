"""docs/submission.md: once a node has acknowledged a file's retry, the member's other nodes respond with 503 instead of 404 for its ID.

The primary stores a retry with the headers of `transfer --file --retry-rejected` while its secondary is down, and crashes. The secondary returns, then the primary.
The client repeats the request for its acknowledgment, as the command does, and looks the ID up at the secondary. Short stalls keep the retry pending.
--control pauses the primary instead of restarting it.
"""

import json
import signal
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, OPENER, create_transfer, format_member, report_result, require, wait_until
from operator_steps import add_secondary, found_ledger, wait_until_all_ready
from support import get_transfer, signal_nodes

PRIMARY, SIGNERS = 4, range(4)


def submit_retry(devnet, transfer, extra_headers):
    node = devnet.nodes[PRIMARY]
    headers = {"Authorization": "Bearer " + node["api_token"], "Content-Type": "application/json", "Lindqvist-Replaces-Rejected": "true", **extra_headers}
    try:
        with OPENER.open(urllib.request.Request(node["api_url"] + "/v1/transfers", json.dumps(transfer).encode(), headers), timeout=5) as response:
            return response.status
    except OSError:
        return 0


with found_ledger(5, signer_count=4) as devnet:
    wait_until_all_ready(devnet)
    secondary, debtor, retry = add_secondary(devnet, PRIMARY), format_member(PRIMARY), create_transfer(1, "500.00")
    wait_until_all_ready(devnet)
    devnet.stop_node(secondary, signal.SIGTERM)
    signal_nodes(devnet, SIGNERS, signal.SIGSTOP)
    require(submit_retry(devnet, retry, {"Lindqvist-Defer-Acknowledgment": "true"}) == 202, "the primary did not store the retry")
    devnet.signal_node(PRIMARY, signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
    for index in SIGNERS:  # The batch in their sockets is lost.
        devnet.stop_node(index)
    for index in (*SIGNERS, secondary):
        devnet.start_node(index)
    wait_until_all_ready(devnet, (*SIGNERS, secondary))
    require(wait_until(lambda: get_transfer(devnet, secondary, retry, debtor)[0] == 404, 20), "the secondary does not return 404 before the acknowledgment")
    signal_nodes(devnet, SIGNERS[:2], signal.SIGSTOP)
    signal_nodes(devnet, SIGNERS[2:], signal.SIGSTOP)
    if IS_CONTROL:
        devnet.signal_node(PRIMARY, signal.SIGCONT)
    else:
        devnet.start_node(PRIMARY)
    require(wait_until(lambda: submit_retry(devnet, retry, {}) == 202, 9), "the primary did not acknowledge the retry")
    time.sleep(1)
    status, body = get_transfer(devnet, secondary, retry, debtor)
    signal_nodes(devnet, SIGNERS, signal.SIGCONT)
    require(wait_until(lambda: get_transfer(devnet, 1, retry, debtor)[1].get("status") == "final", 30), "the retry was not paid")
    report_result(status == 404, f"1 s after the acknowledgment the secondary returned {status} {body}; the retry was then paid")
