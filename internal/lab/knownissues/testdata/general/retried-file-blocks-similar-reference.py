"""G2, G4: a new file is refused only if its first payment also started a file with a similar reference (docs/payment-files.md).

The file loan-anna lacks funds and is retried. The file loan-anne has another creditor and amount. With --control the first file is paid at once.
"""

import sys
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet

with start_devnet(4) as devnet:
    payment_file = devnet.directory / "loan.csv"
    require(devnet.send_request(0, "/v1/accounts?wait=final", {"id": str(uuid.uuid4()), "account": "empty", "currency": "USD"})[0] == 200, "the account was not opened")

    def send_file(row, reference, *flags):
        payment_file.write_text(f"debit_account,creditor,credit_account,amount,currency\n{row}\n")
        return devnet.run_command(0, "transfer", "--file", payment_file, "--reference", reference, *flags)

    if not IS_CONTROL:
        require("AM04" in send_file("empty,member-001,usd,500.00,USD", "loan-anna").stdout, "the first file did not lack funds")
    require(send_file("usd,member-001,usd,500.00,USD", "loan-anna", "--retry-rejected").returncode == 0, "the first file was not paid")
    run = send_file("usd,member-002,usd,77.00,USD", "loan-anne")
    report_result(run.returncode != 0, f"the second file exited with {run.returncode}: {run.stderr.strip()[-330:]}")
