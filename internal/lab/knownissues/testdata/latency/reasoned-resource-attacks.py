"""A6: a transfer is final within 12 s while a third of the producers cite 120 oversized equivocations of 8 MiB in each block.

It runs a Go test in the simulator, on the network `harsh`, with one of the few seeds that show it. Needs go and LINDQVIST_SOURCE. With --control their blocks cite none.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require

TEST_NAME = "TestCitedOversizedBlocksKeepTheLatencyLimitOnTheHarshNetwork"

run = subprocess.run(["go", "test", "-count=1", "-v", "-run", f"^{TEST_NAME}$", "./internal/lab/simulator"], cwd=os.environ["LINDQVIST_SOURCE"], capture_output=True, text=True,
                     env=os.environ | {"LINDQVIST_OVERSIZED_CITATION_COUNT": "0" if IS_CONTROL else "120"}, check=False)
violation = re.search(r"latency at .*, expected at most 12s|no recovery: member \d+", run.stdout)
require(violation or f"--- PASS: {TEST_NAME}" in run.stdout, f"the test has no verdict: {run.stdout} {run.stderr}")
report_result(bool(violation), violation[0] if violation else "every transfer was final within 12 s")
