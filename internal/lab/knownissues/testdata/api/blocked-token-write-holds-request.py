"""A payment with timeout=3s must get a response although the fsync of its token's usage does not return.

strace delays the fsyncs of the tokens directory. With --control, there is no delay. Needs strace.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet

with start_devnet(4) as devnet:
    status, token = devnet.send_request(0, "/v1/tokens", {"name": "payments", "scopes": ["submit", "read"], "limits": [{"currency": "USD", "daily": "1000.00"}]})
    require(status in (200, 201), f"POST /v1/tokens returned {status}: {token}")
    require(devnet.submit_transfer(0, create_transfer(1), token=token["token"])[0] == 200, "the first transfer failed")
    injection = [] if IS_CONTROL else ["-e", "inject=fsync,fdatasync:delay_enter=100s"]
    tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(devnet.nodes[0]["pid"]), "-P", devnet.get_path(0, "tokens"), "-e", "trace=fsync,fdatasync", *injection])
    try:
        time.sleep(1)
        require(tracer.poll() is None, "strace cannot attach")
        statuses = [devnet.send_request(0, "/v1/transfers?wait=final&timeout=3s", create_transfer(1), token=token["token"], timeout_s=12)[0] for _ in range(2)]
        report_result(0 in statuses, f"two transfers in turn got HTTP {statuses} (0: none in 12 s); /readyz gives {devnet.send_request(0, '/readyz')[0]}")
    finally:
        tracer.kill()
        tracer.wait()
