"""Runs the cases that need a rule of protocol version 3, each on an earlier version. The bug shows if every case does. --control applies to each."""

import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "lib"))
from devnet import report_result, require

exit_codes = {}
for case in ("general/self_withdrawal_case.py", "procedures/update_limit_case.py"):
    exit_codes[case] = subprocess.run([sys.executable, "-B", "-u", ROOT / case, *sys.argv[1:]]).returncode
    require(exit_codes[case] in (0, 1), f"{case} exited with {exit_codes[case]}")
report_result(all(exit_codes.values()), f"the cases exited with {exit_codes}")
