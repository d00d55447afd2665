#!/usr/bin/env python3
"""With 1% loss and 100 signers, the onset of an attack with large blocks delays transfers beyond 12 s.

It runs in the simulator, because one machine does not carry that many real nodes. The control has a silent third.
"""

import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, get_binary, report_result, require

FINALITY_LIMIT_S = 12

flags = f"--nodes 100 --duration 20s --loss-percent 1 --behaviors {'silent' if IS_CONTROL else 'false-region-large'}"
command = [get_binary("lindqvist-lab"), "simulate", "--scenario", "byzantine", "--network", "harsh", "--seeds", "1", *flags.split()]
output = subprocess.run(command, capture_output=True, text=True).stdout
series = re.search(r"from the warm-up on:(.*)", output)
require(series, f"the simulation has no result: {output[-500:]}")
worst_p99_s = max(map(float, series[1].split()))
report_result(worst_p99_s > FINALITY_LIMIT_S, f"{flags}: the p99 of the worst 10 s is {worst_p99_s} s, limit {FINALITY_LIMIT_S} s")
