"""Running a file again pays nothing twice.

The same file is run again seconds later, with a typing error in a digit of its reference, which makes it that of another month. With --control the reference is equal.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, start_devnet

with start_devnet(4) as devnet:
    payment_file = devnet.directory / "payroll.csv"
    payment_file.write_text("debit_account,creditor,credit_account,amount,currency\nusd,member-001,usd,1234.50,USD\nusd,member-002,usd,980.00,USD\n")
    runs = [devnet.run_command(0, "transfer", "--file", payment_file, "--reference", reference) for reference in ("payroll-2030-01", "payroll-2030-01" if IS_CONTROL else "payroll-2030-10")]
    entries = devnet.read_ledger(0)
    report_result(len(entries) > 2, f"exit statuses {[run.returncode for run in runs]}; 2 rows made {len(entries)} payments; their labels are {[entry['label'] for entry in entries if 'label' in entry]}")
