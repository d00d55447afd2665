#!/usr/bin/env python3
"""In protocol version 2 at 50 blocks/s, a third of the producers can inject twice as many operations per second as at the default 10 blocks/s.

10 nodes with 10 producers per 200 ms slot have the block rate and the block limits of `wide` on 50 nodes. Takes 40 s and 3 cores.
The control has the default 2 producers per slot.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from bench_runner import read_metrics, start_benchmark
from devnet import IS_CONTROL, report_result, require

HONEST_INDEX = 9
MEASUREMENT_DURATION_S = 15
# 3 of 10 producers make 3 blocks/s of 5,000 operations at the default block rate. The margin covers repeated execution.
MAX_OPERATIONS_PER_SECOND = 1.3 * 3 * 5000

schedule = [{"at_seconds": 1, "action": "lie", "members": [0, 1, 2], "behaviors": ["full-blocks"]}]
flags = f"--protocol-version 2 --scenario steady --network lan --nodes 10 --producers-per-slot {2 if IS_CONTROL else 10} --rate 100 --duration 40s --accounts 1000"
with start_benchmark(flags, schedule) as benchmark:
    devnet = benchmark.wait_for_devnet()
    time.sleep(12)
    first_metrics = read_metrics(devnet, HONEST_INDEX)
    time.sleep(MEASUREMENT_DURATION_S)
    last_metrics = read_metrics(devnet, HONEST_INDEX)
require(first_metrics and last_metrics, f"node {HONEST_INDEX} served no metrics")
operation_rate, block_rate, core_count = ((last_metrics[name] - first_metrics[name]) / MEASUREMENT_DURATION_S
                                          for name in ("executed_operations_total", "accepted_blocks_total", "process_cpu_seconds_total"))
require(operation_rate > 1000, f"the Byzantine producers sent no filler: {operation_rate:.0f} operations/s")
report_result(operation_rate > MAX_OPERATIONS_PER_SECOND, f"at {block_rate:.0f} blocks/s and 100 transfers/s, an honest node executes "
              f"{operation_rate:.0f} operations/s with {core_count:.2f} cores; limit {MAX_OPERATIONS_PER_SECOND:.0f}/s")
