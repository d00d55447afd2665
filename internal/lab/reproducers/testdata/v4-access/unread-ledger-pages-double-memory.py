"""600 unread ledger pages of 10,000 entries must not add more than MAX_GROWTH_MIB to a node's peak memory.

The ledger has 12,000 memos of 2 KB. With --control the pages have one entry.
"""

import os
import re
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet

MAX_GROWTH_MIB, REQUEST_COUNT, DURATION_S = 256, 600, 15


def read_memory_mib(field: str) -> int:
    return int(re.findall(field + r":\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


with start_devnet(4) as devnet:
    pid, port = devnet.nodes[0]["pid"], int(devnet.nodes[0]["api_url"].rsplit(":", 1)[1])
    secret = devnet.send_request(0, "/v1/tokens", {"name": "reader", "scopes": ["read", "read_memos"]})[1]["token"]
    for _ in range(12):
        rows = [create_transfer(1, "0.01", memo=os.urandom(1000).hex()) for _ in range(1000)]
        require(devnet.send_request(0, "/v1/transfers/bulk?wait=final&omit_memos=true", {"transfers": rows})[0] == 200, "the bulk request failed")
    initial_mib, connections = read_memory_mib("VmHWM"), []
    request = f"GET /v1/ledger?limit={1 if IS_CONTROL else 10_000} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {secret}\r\n\r\n".encode()
    for _ in range(REQUEST_COUNT):
        connections.append(socket.create_connection(("127.0.0.1", port)))
        connections[-1].sendall(request)
    time.sleep(DURATION_S)
    peak_mib = read_memory_mib("VmHWM")
    report_result(peak_mib - initial_mib > MAX_GROWTH_MIB, f"the peak resident size grew from {initial_mib} to {peak_mib} MiB")
