#!/usr/bin/env python3
"""At twice the capacity, accepted transfers wait longer than the 6 s that an overload may cost, if their nodes are faster than the signers.

It reads the latency from the simulator's overload test. In the control, the senders' nodes are as slow as the signers.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require

OVERLOAD_LIMIT_S = 6

case = "all_nodes_are_slow" if IS_CONTROL else "the_senders_are_fast"
command = ["go", "test", "-v", "-run", f"TestOverloadIsRefusedAtItsSource/{case}", "./internal/lab/simulator"]
source = os.environ.get("LINDQVIST_SOURCE", Path(__file__).resolve().parents[5])
output = subprocess.run(command, cwd=source, env={**os.environ, "LINDQVIST_TESTS": "full"}, capture_output=True, text=True).stdout
match = re.search(r"; p99 ([0-9.]+)s,", output)
require(match, f"expected a p99 in the output: {output[-500:]}")
report_result(float(match[1]) > OVERLOAD_LIMIT_S, f"{case}: p99 {float(match[1]):.1f} s, limit {OVERLOAD_LIMIT_S} s")
