"""A load above what the link between two regions carries takes the throughput far below that capacity, and stalls finality.

Arguments: [MBIT_PER_SECOND [TRANSFERS_PER_SECOND]]. --control sends 384 transfers/s over the same link; --unlimited removes the link's limit.
Needs root, ip, go and LINDQVIST_SOURCE. It runs in network namespaces of its own.
"""

import base64
import collections
import os
import sys

from packet_network import *  # noqa: F403

numbers = [float(argument) for argument in sys.argv[1:] if not argument.startswith("-")]
mbit_per_second, offered_rate = (numbers + [8, 384 if "--control" in sys.argv else 720][len(numbers):])
MAX_CARRIED_RATE = 60 * mbit_per_second  # The link sometimes carries this many transfers/s without a collapse.
REGIONS, NODE_COUNT, PERIOD_S, PERIOD_COUNT = ([0, 1, 2, 3], [4, 5, 6, 7]), 8, 20, 11
limit = {} if "--unlimited" in sys.argv else {"mbit_per_second": mbit_per_second, "queue_ms": 200}
rules = [{"from": source, "to": destination, "delay_ms": 60, **limit} for source, destination in (REGIONS, REGIONS[::-1])]

with start_packet_devnet(NODE_COUNT, "--signers", 7, "--producers", 7, rules=rules) as devnet:
    require(all(devnet.wait_until_ready(index) for index in range(NODE_COUNT)), "a node is not ready")
    code_counts, rates = collections.Counter(), []

    def send_load(index: int) -> None:
        while True:
            start_time = time.monotonic()
            transfers = [create_transfer((index + 1) % NODE_COUNT, "0.01", memo=base64.b64encode(os.urandom(150)).decode())
                         for _ in range(round(offered_rate / NODE_COUNT / 4))]
            body = devnet.send_request(index, "/v1/transfers/bulk", {"transfers": transfers})[1]
            code_counts.update(result.get("error", {}).get("code", "accepted") for result in body.get("results") or [{"error": {"code": body.get("code")}}] * len(transfers))
            time.sleep(max(0, start_time + 0.25 - time.monotonic()))

    def get_ledger_size() -> int:
        return max(devnet.get_status(index).get("checkpoint", {}).get("ledger_size", 0) for index in (0, 4))

    for index in range(NODE_COUNT):
        threading.Thread(target=send_load, args=(index,), daemon=True).start()
    monitor, start_time = FinalityMonitor(devnet, 0), time.monotonic()
    for period in range(PERIOD_COUNT):
        ledger_size = get_ledger_size()
        code_counts.clear()
        time.sleep(PERIOD_S)
        rates.append((get_ledger_size() - ledger_size) / PERIOD_S)
        print(f"{(period + 1) * PERIOD_S:3} s: {rates[-1]:4.0f} final/s {dict(code_counts)} {[devnet.get_status(index).get('state') for index in range(NODE_COUNT)]}", flush=True)
    final_rate = sum(rates[-4:]) / 4
    report_result(final_rate < 0.6 * min(offered_rate, MAX_CARRIED_RATE), f"{final_rate:.0f} of {offered_rate:.0f} transfers/s became final in the last {4 * PERIOD_S} s; "
                  f"the longest time without a checkpoint was {monitor.get_longest_gap(start_time)} s")
