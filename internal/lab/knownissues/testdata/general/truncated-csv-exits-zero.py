"""Exit status 0 means that every row was paid.

A copy of a CSV file of 4 rows ends after row 2, and is run with the default flags. With --control the copy is whole.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, start_devnet

with start_devnet(4) as devnet:
    lines = ["debit_account,creditor,credit_account,amount,currency\n", *(f"usd,member-001,usd,{row_number}00.00,USD\n" for row_number in range(1, 5))]
    payment_file = devnet.directory / "payroll.csv"
    payment_file.write_text("".join(lines if IS_CONTROL else lines[:3]))
    run = devnet.run_command(0, "transfer", "--file", payment_file, "--reference", "payroll-01")
    paid_count = len(devnet.read_ledger(0))
    report_result(run.returncode == 0 and paid_count < 4, f"exit status {run.returncode}; {paid_count} of 4 rows were paid; standard error: {run.stderr.strip()!r}")
