"""During an upgrade from 0.2.0, a lying third must not raise the p99 above 7.2 s, the limit of `harsh-byzantine`.

LINDQVIST_PREVIOUS_BIN has the programs of 0.2.0. With --control no node lies.
"""

import json
import os
import signal
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, Devnet, create_transfer, get_binary, report_result, require, start_devnet

BYZANTINE_NODES = list(range(17, 25))
UPGRADED_NODES = list(range(9)) + BYZANTINE_NODES
MAX_P99_S = 7.2


def measure_latency(devnet: Devnet, index: int) -> float | None:
    """Return None for a refusal."""
    start_time = time.monotonic()
    status, body = devnet.submit_transfer(index, create_transfer(index + 1, "0.01"))
    require(status in (200, 429), f"node {index} returned {status}: {body}")
    return time.monotonic() - start_time if status == 200 else None


require("LINDQVIST_PREVIOUS_BIN" in os.environ, "LINDQVIST_PREVIOUS_BIN is not set")
os.environ["LINDQVIST_RELEASED_BIN"] = os.environ["LINDQVIST_PREVIOUS_BIN"]
with tempfile.NamedTemporaryFile("w", suffix=".json") as faults_file:
    json.dump([] if IS_CONTROL else [{"at_seconds": 20, "action": "lie", "members": BYZANTINE_NODES, "behaviors": ["false-reports-large"]}], faults_file)
    faults_file.flush()
    with start_devnet(25, "--network", "harsh", "--protocol-version", 2, "--faults", faults_file.name, is_lab=True, is_released=True) as devnet:
        for index in UPGRADED_NODES:
            devnet.signal_node(index, signal.SIGTERM)
        for index in UPGRADED_NODES:
            devnet.stop_node(index, 0)
        for index in UPGRADED_NODES:
            devnet.start_node(index, [get_binary("lindqvist-lab"), *devnet.nodes[index]["command"][1:]])
        require(all(devnet.wait_until_ready(index) for index in range(25)), "a node is not ready after the upgrade")
        with ThreadPoolExecutor(300) as executor:
            futures = []
            for number in range(650):
                if number in (150, 180):  # A pause of 3 s starts the coordination, if the upgrade has not.
                    devnet.signal_node(16, signal.SIGSTOP if number == 150 else signal.SIGCONT)
                futures.append(executor.submit(measure_latency, devnet, number % 5))
                time.sleep(0.1)
        all_latencies = [future.result() for future in futures]
        latencies = sorted(filter(None, all_latencies[300:]))
        p99_s = latencies[len(latencies) * 99 // 100]
        report_result(p99_s > MAX_P99_S, f"from 12 s after the pause: median {statistics.median(latencies):.1f} s, p99 {p99_s:.1f} s; "
                      f"whole run: maximum {max(filter(None, all_latencies)):.1f} s, {all_latencies.count(None)} refusals")
