#!/usr/bin/env python3
"""With 1% loss and 50 producers, the onset of an attack with large blocks delays transfers beyond 12 s.

It runs in the simulator, because one machine does not carry that many real nodes. The control has no loss.
"""

import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, get_binary, report_result, require

FINALITY_LIMIT_S = 12

flags = "--nodes 50 --duration 20s --behaviors large" if IS_CONTROL else "--nodes 50 --duration 20s --behaviors large --loss-percent 1"
command = [get_binary("lindqvist-lab"), "simulate", "--scenario", "byzantine", "--network", "harsh", "--seeds", "6", *flags.split()]
output = subprocess.run(command, capture_output=True, text=True).stdout
worst_p99s = [max(map(float, series.split())) for series in re.findall(r"from the warm-up on:(.*)", output)]
require(len(worst_p99s) == 6, f"expected 6 runs: {output[-500:]}")
report_result(max(worst_p99s) > FINALITY_LIMIT_S, f"{flags}: p99 of the worst 10 s per seed {worst_p99s}, limit {FINALITY_LIMIT_S} s")
