#!/usr/bin/env python3
"""With fewer than 25 producers, a third that holds a region voids another region's reports, and its withheld blocks delay transfers beyond 12 s.

It runs in the simulator, because one machine does not carry that many real nodes. The control has a silent third.
"""

import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, get_binary, report_result, require

FINALITY_LIMIT_S = 12

flags = "--nodes 20 --duration 30s --behaviors silent --loss-percent 1" if IS_CONTROL else "--nodes 20 --duration 30s --behaviors false-region-large --loss-percent 1"
command = [get_binary("lindqvist-lab"), "simulate", "--scenario", "byzantine", "--network", "harsh", "--seeds", "6", *flags.split()]
output = subprocess.run(command, capture_output=True, text=True).stdout
worst_p99s = [max(map(float, series.split())) for series in re.findall(r"from the warm-up on:(.*)", output)]
require(len(worst_p99s) == 6, f"expected 6 runs: {output[-500:]}")
report_result(max(worst_p99s) > FINALITY_LIMIT_S, f"{flags}: p99 of the worst 10 s per seed {worst_p99s}, limit {FINALITY_LIMIT_S} s")
