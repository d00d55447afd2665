"""Sends a small bulk request to each node twice a second, and records its time to finality."""

import json
import random
import threading
import time
from collections import Counter

from devnet import create_transfer, require, wait_until

FINALITY_LIMIT_S = 12
MAX_FORWARDER_LATENESS_S = 0.3


def submit_rows(devnet, index, row_count, memo_bytes):
    """Return the seconds until the response, and the rows' statuses or problem codes."""
    transfers, start = [create_transfer(1, "0.01", memo="x" * memo_bytes) for _ in range(row_count)], time.monotonic()
    body = devnet.send_request(index, "/v1/transfers/bulk?wait=final&timeout=60s&omit_memos=true", {"transfers": transfers}, timeout_s=65)[1]
    return time.monotonic() - start, Counter(result["error"].get("code") if "error" in result else result["status"] for result in body.get("results", [{"error": body}]))


class LatencyProbe:
    def __init__(self, devnet, indexes, row_count, memo_bytes):
        self.results, self.request_starts, self.is_running = [], [], True
        for index in indexes:
            threading.Thread(target=self.send_requests, args=(devnet, index, row_count, memo_bytes), daemon=True).start()

    def send_requests(self, *arguments):
        time.sleep(random.random() / 2)
        while self.is_running:
            self.request_starts.append(start := time.monotonic())
            threading.Thread(target=lambda start=start: self.results.append((start, *submit_rows(*arguments), arguments[1])), daemon=True).start()
            time.sleep(0.5)

    def summarize_results(self, since):
        """Stop the load. Return the highest latency and the number of refused requests among those that started after since."""
        self.is_running = False
        wait_until(lambda: len(self.results) == len(self.request_starts), 66)
        results = [result for result in self.results if result[0] >= since]
        print("highest latency by node:", {index: round(max(result[1] for result in results if result[3] == index), 1) for index in sorted({result[3] for result in results})})
        return max(result[1] for result in results), sum(not set(result[2]) <= {"final", "pending", "tentative"} for result in results)


def require_timely_forwarder(network):
    lateness_s, drop_count = network.max_lateness_s.value, network.count_device_drops()
    print(f"the forwarder delayed a packet by at most {lateness_s:.2f} s, and its device dropped {drop_count}")
    require(lateness_s <= MAX_FORWARDER_LATENESS_S and not drop_count, "the forwarder lacked CPU time")


def start_trace(devnet, indexes, path):
    """Append the nodes' statuses and metrics to path every second."""
    def write_samples():
        with open(path, "w", buffering=1) as trace_file:
            while True:
                for index in indexes:
                    lines = (devnet.send_request(index, "/metrics", timeout_s=2)[1] or b"").decode().splitlines()
                    metrics = dict(line.rsplit(" ", 1) for line in lines if line.startswith("lindqvist") and "_bucket" not in line)
                    print(json.dumps({"time": time.time(), "node": index, "status": devnet.get_status(index), "metrics": metrics}), file=trace_file)
                time.sleep(1)
    threading.Thread(target=write_samples, daemon=True).start()
