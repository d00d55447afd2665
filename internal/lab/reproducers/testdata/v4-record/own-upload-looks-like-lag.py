#!/usr/bin/env python3
"""With SecondaryNodes and TLS, a large request on a slow link must complete, as it does over HTTP/1.1. Needs root, `unshare`, `ip` and Go."""

import threading

from record_support import *

enter_network_namespace()
from operator_support import *  # noqa: E402
from go_client import get_endpoint, start_driver  # noqa: E402

OWN_NODES, ROW_COUNT, TIMEOUT_S = (0, 4), 4000, 60


def send_background_load():
    """Checkpoints advance several times per second, as on a ledger in use."""
    while True:
        devnet.send_request(2, "/v1/transfers", create_transfer(3))
        time.sleep(0.1)


start_link(mbit_per_second=float(os.environ.get("MBIT_PER_SECOND", 10)), delay_ms=75, queue_ms=300)
with start_devnet(4, "--secondaries", 1, is_lab=True) as devnet:
    enable_tls(devnet, OWN_NODES)
    threading.Thread(target=send_background_load, daemon=True).start()
    os.environ["GODEBUG"] = "http2client=0" * IS_CONTROL
    with start_driver() as driver:
        primary, secondary = (get_endpoint(devnet, node, devnet.nodes[node]["api_url"].replace("127.0.0.1", REMOTE_ADDRESS)) for node in OWN_NODES)
        driver.create_client("bank", devnet, primary, [secondary])
        rows, start_time = [create_transfer(1, "0.01", memo=os.urandom(1000).hex()) for _ in range(ROW_COUNT)], time.monotonic()
        result = driver.run_call("bank", "SubmitTransfers", rows, {"Wait": True}, timeout_s=TIMEOUT_S)
        duration_s = time.monotonic() - start_time
    request_count = sum(line.count("/v1/transfers/bulk") for node in OWN_NODES for line in open(devnet.nodes[node]["log_file"]) if "request received" in line)
    paid_count = sum(entry["debtor"] == format_member(0) for entry in devnet.read_ledger(3))
    require(all(devnet.send_request(node, "/readyz")[0] == 200 for node in OWN_NODES), "a node is not ready")
    report_result(bool(result["error"]), f"the call ended after {duration_s:.0f} s and {request_count} requests, with {paid_count} of {ROW_COUNT} rows on the ledger; error: {result['error']}")
