#!/usr/bin/env python3
"""One faulty producer that is no signer keeps every reservation from timing out, although finality never stalls.

Flags: --control; --load (20 transfers/s); --wan (emulated delays). Needs go and LINDQVIST_SOURCE.
"""

import sys
import threading
import time
import uuid

from faulty_producer import build_faulty_producer, read_log, start_faulty_producer
from devnet import create_transfer, report_result, require, start_devnet  # faulty_producer puts it on the search path.

TIMEOUT_S, OBSERVATION_S, FAULTY_INDEX = 20, 80, 4
flags = ("--network", "wan") if "--wan" in sys.argv else ()

with build_faulty_producer() as binary, start_devnet(5, "--signers", 4, "--producers", 5, *flags, is_lab=bool(flags)) as devnet:
    trigger_file = start_faulty_producer(binary, devnet, FAULTY_INDEX, "-mode", "false-anchors", "-duration", "10m")
    result = devnet.run_command(1, "account", "policy", "usd", "--incoming", "require_acceptance", "--decision-timeout", f"{TIMEOUT_S}s")
    require(result.returncode == 0, f"account policy: {result.stderr}")

    def send_load() -> None:
        while True:
            devnet.send_request(2, "/v1/transfers", create_transfer(3, "0.01"))
            time.sleep(0.05)

    if "--load" in sys.argv:
        threading.Thread(target=send_load, daemon=True).start()
    time.sleep(15)
    trigger_file.touch()
    transfer = create_transfer(1)
    devnet.submit_transfer(0, transfer, timeout_s=3)
    start_time, max_latency_s = time.monotonic(), 0.0
    while (state := devnet.send_request(0, f"/v1/transfers/member-000/{transfer['id']}")[1]).get("status") == "reserved":
        if time.monotonic() - start_time > OBSERVATION_S:
            break
        probe_time = time.monotonic()
        require(devnet.submit_transfer(2, create_transfer(3))[1].get("status") == "final", "a probe transfer is not final")
        max_latency_s = max(max_latency_s, time.monotonic() - probe_time)
        time.sleep(5)
    elapsed_s = time.monotonic() - start_time
    require(state.get("status") in ("reserved", "rejected"), f"unexpected state {state}")
    print(*read_log(devnet, FAULTY_INDEX).splitlines()[-3:], state, sep="\n")
    report_result(elapsed_s > TIMEOUT_S + 15, f"the transfer with a timeout of {TIMEOUT_S} s is {state['status']} after {elapsed_s:.0f} s; "
                  f"the slowest other transfer took {max_latency_s:.1f} s")
