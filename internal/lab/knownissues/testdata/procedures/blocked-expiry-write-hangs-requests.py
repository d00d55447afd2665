"""A request gets a response while the fsync of the node's store of expiries does not return.

strace delays the fsyncs of that store, as one stuck I/O request does. With --control, there is no delay. Needs strace.
"""

import subprocess
import sys
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require
from operator_steps import found_ledger, restart_node, wait_until_all_ready

with found_ledger(4, is_released=True) as devnet:  # In protocol version 1, every expiry is written to that store.
    wait_until_all_ready(devnet)
    restart_node(devnet, 0, is_released=False)
    wait_until_all_ready(devnet)
    paid = create_transfer(1)
    require(devnet.submit_transfer(0, paid)[0] == 200, "the first transfer failed")
    store_directory = Path(devnet.nodes[0]["data_dir"], "outbox/expiries")
    injection = [] if IS_CONTROL else ["-e", "inject=fsync,fdatasync:delay_enter=100s"]
    paths = [argument for path in (store_directory, *store_directory.iterdir()) for argument in ("-P", path)]
    tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(devnet.nodes[0]["pid"]), *paths, "-e", "trace=fsync,fdatasync", *injection])
    try:
        time.sleep(1)
        require(tracer.poll() is None, "strace cannot attach")
        for _ in range(20):  # A block rarely includes a transfer within its lifetime of 20 ms.
            expiry = datetime.now(timezone.utc) + timedelta(milliseconds=20)
            transfer = create_transfer(1, expires_at=expiry.isoformat(timespec="milliseconds"))
            status, response = devnet.send_request(0, "/v1/transfers?wait=final&timeout=10s", transfer, timeout_s=20)
            if status == 0 or response.get("status") == "expired":
                break
        require(status == 0 or response.get("status") == "expired", f"no transfer expired: {response}")
        lookup_status = devnet.send_request(0, f"/v1/transfers/member-000/{paid['id']}", timeout_s=10)[0]
        report_result(0 in (status, lookup_status),
                      f"the expiring transfer got HTTP {status}, and a look-up {lookup_status} (0: no response); /readyz gives {devnet.send_request(0, '/readyz')[0]}")
    finally:
        tracer.kill()
        tracer.wait()
