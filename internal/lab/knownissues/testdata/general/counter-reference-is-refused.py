"""A job can send an equal file under references whose counter skips to another length, as release 0.2.0 could.

A job sends an equal file under successive references. With --control they are decimal numbers of equal length.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet

SERIES = [("payroll-01", "payroll-02")] if IS_CONTROL else [("run-101", "run-1001")]
with start_devnet(4) as devnet:
    payment_file = devnet.directory / "sweep.csv"
    payment_file.write_text("debit_account,creditor,credit_account,amount,currency\nusd,member-001,usd,500.00,USD\n")
    refused = []
    for references in SERIES:
        first_run, second_run = (devnet.run_command(0, "transfer", "--file", payment_file, "--reference", reference) for reference in references)
        require(first_run.returncode == 0, f"the first file was not paid: {first_run.stderr}")
        refused += [references] * (second_run.returncode != 0)
    report_result(bool(refused), f"the second reference of these pairs was refused: {refused}")
