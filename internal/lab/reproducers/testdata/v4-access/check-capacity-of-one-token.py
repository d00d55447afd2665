"""No requests of one token may cause the refusal of another token's payment.

A token with a daily limit of 2,000 USD sends REQUEST_COUNT bulk requests of 20,000 transfers of 0.01 USD at once. With --control it sends one.
"""

import collections
import json
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, start_devnet

REQUEST_COUNT = 1 if IS_CONTROL else 8

with start_devnet(4) as devnet:
    def create_token(name: str, **fields: object) -> str:
        return devnet.send_request(0, "/v1/tokens", {"name": name, "scopes": ["submit"], **fields})[1]["token"]

    gateway, payroll = create_token("gateway", limits=[{"currency": "USD", "daily": "2000.00"}]), create_token("payroll")
    bodies = [json.dumps({"transfers": [create_transfer(1, "0.01") for _ in range(20_000)]}).encode() for _ in range(REQUEST_COUNT)]
    for body in bodies:
        threading.Thread(target=devnet.send_request, args=(0, "/v1/transfers/bulk", body), kwargs={"token": gateway}).start()
    refusals: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        status, response = devnet.send_request(0, "/v1/transfers", create_transfer(2), token=payroll)
        if status not in (200, 202):
            refusals[f"{status} {response.get('detail')}"] += 1
        time.sleep(0.1)
    report_result(bool(refusals), f"refusals of the other token: {dict(refusals)}")
