"""C16: the rest of a partly returned transfer can be returned, however many others were returned since.

Real nodes take hours to reach the limit, so this runs a Go test that lowers it. Needs go and LINDQVIST_SOURCE. With --control the limit is not exceeded.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require

TEST_NAME = "TestReturnIsAppliedBeyondTheLimitOfReturnedTotals"

run = subprocess.run(["go", "test", "-count=1", "-v", "-run", f"^{TEST_NAME}$", "./internal/core/ledger"], cwd=os.environ["LINDQVIST_SOURCE"], capture_output=True, text=True,
                     env=os.environ | {"LINDQVIST_RETURNED_TOTAL_LIMIT": "2" if IS_CONTROL else "1"}, check=False)
is_refused = "the second return has the outcome" in run.stdout
require(is_refused or f"--- PASS: {TEST_NAME}" in run.stdout, f"the test has no verdict: {run.stdout} {run.stderr}")
report_result(is_refused, f"the second partial return was {'refused' if is_refused else 'applied'}")
