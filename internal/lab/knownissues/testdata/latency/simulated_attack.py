"""Runs an attack in the simulator, because one machine does not carry enough real nodes. The control has a silent third."""

import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, get_binary, report_result, require

FINALITY_LIMIT_S = 12
SEED_COUNT = 12


def report_attack_latency(behavior: str, node_count: int) -> None:
    """Report whether the p99.9 of any seed exceeds FINALITY_LIMIT_S, with 1% loss on `harsh` and without datagrams."""
    flags = f"--nodes {node_count} --duration 20s --loss-percent 1 --datagrams=false --behaviors {'silent' if IS_CONTROL else behavior}"
    command = [get_binary("lindqvist-lab"), "simulate", "--scenario", "byzantine", "--network", "harsh", "--seeds", str(SEED_COUNT), *flags.split()]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    latencies_s = sorted(map(float, re.findall(r"^seed \d+:.* p99\.9 ([\d.]+) s", output, re.MULTILINE)))
    require(len(latencies_s) == SEED_COUNT, f"expected {SEED_COUNT} runs: {output[-500:]}")
    report_result(latencies_s[-1] > FINALITY_LIMIT_S, f"{flags}: p99.9 per seed {latencies_s}, limit {FINALITY_LIMIT_S} s")
