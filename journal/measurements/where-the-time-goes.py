"""Runs the scenario steady on real packets, and prints where a transfer's time goes. Needs root, nsenter and curl.

Usage: where-the-time-goes.py LINDQVIST_LAB NODE_COUNT RATE
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from statistics import mean
from typing import Any

WINDOW_S, SAMPLED_TRANSFER_COUNT = 15, 100
STAGES = ("accepted_at", "sent_at", "included_at", "final_at")
Node = tuple[int, Path]  # The process ID and the directory.


def find_nodes(directory: str) -> list[Node]:
    output = subprocess.run(["pgrep", "-af", f"node --config {directory}/"], capture_output=True, text=True).stdout
    return sorted(((int(pid), Path(path)) for pid, path in re.findall(r"(?m)^(\d+) .* --config (\S+)/node.toml", output)), key=lambda node: node[1])


def fetch_text(node: Node, *paths: str) -> str:
    pid, directory = node
    command = ["nsenter", "-t", str(pid), "-n", "curl", "-sk", "-H", "Authorization: Bearer " + (directory / "api.token").read_text().strip()]
    port = re.findall(r'(?m)^listen_address = ".*:(\d+)"', (directory / "node.toml").read_text())[1]  # The API's follows the peers'.
    return subprocess.run(command + [f"https://127.0.0.1:{port}{path}" for path in paths], capture_output=True, text=True).stdout


def read_counters(node: Node) -> dict[str, float]:
    counters: dict[str, float] = defaultdict(float, time=time.monotonic())
    for name, value in re.findall(r"(?m)^(\w+)(?:\{.*\})? (\S+)$", fetch_text(node, "/metrics")):
        counters[name.removeprefix("lindqvist_")] += float(value)
    return counters


def read_timelines(node: Node) -> list[list[float]]:
    transfers = json.loads(fetch_text(node, f"/v1/transfers?direction=outgoing&status=final&omit_memos=true&limit={SAMPLED_TRANSFER_COUNT * 10}"))["transfers"]
    lookups = fetch_text(node, *(f"/v1/transfers/{item['debtor']}/{item['id']}?omit_memos=true" for item in transfers[::10])) if transfers else ""
    timelines = [json.loads(line).get("timeline", {}) for line in lookups.splitlines()]
    return [[datetime.fromisoformat(timeline[stage]).timestamp() for stage in STAGES] for timeline in timelines if all(stage in timeline for stage in STAGES)]


def format_quantiles(values: list[float], quantiles: tuple[float, ...] = (0.5, 0.9, 0.99)) -> str:
    return " ".join(f"{sorted(values)[min(len(values) - 1, int(quantile * len(values)))]:.3f}" for quantile in quantiles)


def print_checkpoint_spread(consoles: list[Any]) -> None:
    arrivals: dict[str, list[tuple[int, str]]] = defaultdict(list)
    for index, console in enumerate(consoles):
        for commit in console["commits"][-60:]:
            arrivals[commit["block"]].append((commit["committed_at_ms"], console["members"][index]["region"]))
    complete = [sorted(times) for times in arrivals.values() if len(times) == len(consoles)]
    for label, share in (("half", 0.5), ("90%", 0.9), ("last", 1)):
        print(f"checkpoint from the first node to {label}:", format_quantiles([(times[int(share * (len(times) - 1))][0] - times[0][0]) / 1000 for times in complete]))
    print("region of the last node:", dict(Counter(times[-1][1] for times in complete)))


program, node_count, rate = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ThreadPoolExecutor(4) as pool:
    flags = f"bench --packets --json --nodes {node_count} --rate {rate} --accounts 100000 --duration 45s --link-mbit 1000 --data-dir {directory}/nodes"
    bench = subprocess.Popen([program, *flags.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    while len(nodes := find_nodes(directory)) < node_count or read_counters(nodes[0])["executed_operations_total"] < 12 * rate:
        assert bench.poll() is None, "bench has exited"
        time.sleep(1)
    before = list(pool.map(read_counters, nodes))
    time.sleep(WINDOW_S)
    after = list(pool.map(read_counters, nodes))
    consoles = [json.loads(text) for text in pool.map(lambda node: fetch_text(node, "/v1/console"), nodes)]
    timelines = [timeline for result in pool.map(read_timelines, nodes) for timeline in result]
    report = json.loads(bench.communicate()[0])

print("latency:", report["latency"], "refused:", report["not_accepted"], "host:", report["machines"])
print("p50 and p99 by region:", {name: (latency["p50_seconds"], latency["p99_seconds"]) for name, latency in report["phases"][-1]["regions"].items()})
slowest = sorted(timelines, key=lambda times: times[-1] - times[0])[-max(1, len(timelines) // 100):]
for index in range(len(STAGES) - 1):
    durations, slowest_durations = ([times[index + 1] - times[index] for times in selected] for selected in (timelines, slowest))
    print(f"to {STAGES[index + 1]}: p50, p90, p99 of {len(timelines)}:", format_quantiles(durations), f"mean of the slowest 1%: {mean(slowest_durations):.3f}")
print_checkpoint_spread(consoles)
for name, unit in (("process_cpu_seconds_total", 1), ("consensus_step_seconds_sum", 1), ("sync_seconds_sum", 1), ("outbox_sync_seconds_sum", 1), ("network_sent_bytes_total", 125e6)):
    shares = [(end[name] - start[name]) / (end["time"] - start["time"]) / unit for start, end in zip(before, after)]
    print(f"{name} per second: median, 90% and highest node:", format_quantiles(shares, (0.5, 0.9, 1)))
