"""A paid file is run again under its reference without its id column. With --control, the file is unchanged."""
from support import *
from collections import Counter

with start_devnet(4) as devnet:
    path, rows = devnet.directory / "payroll.csv", ["usd,member-001,usd,1234.50,USD,Salary Ada", "usd,member-002,usd,980.00,USD,Salary Bo"]
    header, arguments = "debit_account,creditor,credit_account,amount,currency,memo\n", ("transfer", "--file", path, "--reference", "payroll-2030-01")
    path.write_text("id," + header + "".join(f"{uuid.uuid4()},{row}\n" for row in rows))
    require(print_result("first run", devnet.run_command(0, *arguments)).returncode == 0, "the first run failed")
    if not IS_CONTROL:
        path.write_text(header + "".join(row + "\n" for row in rows))
    result = print_result("second run", devnet.run_command(0, *arguments))
    counts = Counter(entry["memo"] for entry in devnet.read_ledger(0) if entry["type"] == "transfer" and entry["status"] == "final")
    report_result(max(counts.values()) > 1, f"the second run exited with {result.returncode}; payment counts are {dict(counts)}")
