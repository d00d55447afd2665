"""Coordination must end 20 s after a finality lag. With 25 producers on `harsh`, its own delay renews it indefinitely."""

import signal
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, Devnet, create_transfer, report_result, require, start_devnet

PAUSED_NODES = range(16, 25)
PAUSE_S = 3
RECOVERY_S = 55  # The documented hold is 20 s, and docs/performance.md allows 30 s after a 10-minute split.
MAX_LATENCY_RATIO = 1.4


def measure_latency(devnet: Devnet, index: int) -> float:
    start_time = time.monotonic()
    status, body = devnet.submit_transfer(index, create_transfer(index + 1, "0.01"))
    require(status == 200 and body.get("status") == "final", f"node {index} returned {status}: {body}")
    return time.monotonic() - start_time


def measure_median_latency(devnet: Devnet, duration_s: int) -> float:
    """Send 10 transfers/s through nodes 0 to 4."""
    with ThreadPoolExecutor(200) as executor:
        futures = []
        for number in range(10 * duration_s):
            futures.append(executor.submit(measure_latency, devnet, number % 5))
            time.sleep(0.1)
        return statistics.median(future.result() for future in futures)


with start_devnet(25, "--network", "harsh", is_lab=True) as devnet, ThreadPoolExecutor(1) as background:
    load = background.submit(measure_median_latency, devnet, 20 + PAUSE_S + RECOVERY_S + 15)  # The ledger is never idle.
    time.sleep(5)
    before_s = measure_median_latency(devnet, 10)
    require(before_s < 2.4, f"the median before the pause is {before_s:.1f} s, expected below 2.4 s")
    for signal_number, duration_s in (signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, RECOVERY_S):
        for index in () if IS_CONTROL else PAUSED_NODES:
            devnet.signal_node(index, signal_number)
        time.sleep(duration_s)
    after_s = measure_median_latency(devnet, 12)
    load.result()
    report_result(after_s > MAX_LATENCY_RATIO * before_s, f"median finality {before_s:.1f} s at first, and {after_s:.1f} s from {RECOVERY_S} s after the pause")
