"""A file that differs from its first run is refused while any of its payments may be in transit.

Protocol version 1. The rows reach one producer, which is cut off together with the node. The node loses its disk and rejoins the majority.
The operator deletes the first two rows and runs the file again. The partition then heals. With --control the file is unchanged.
"""

import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, wait_until
from support import start_faulty_devnet

NODE, PRODUCER = 7, 6
MAJORITY = [0, 1, 2, 3, 4, 5]
faults = [{"at_seconds": 3, "action": "partition", "sides": [[NODE, PRODUCER], MAJORITY]}, {"at_seconds": 11, "action": "wipe", "members": [NODE]},
          {"at_seconds": 12, "action": "partition", "sides": [[PRODUCER], [*MAJORITY, NODE]]}, {"at_seconds": 12.5, "action": "restart", "members": [NODE]},
          {"at_seconds": 25, "action": "heal"}]
with start_faulty_devnet(8, faults, "--signers", 7, "--producers", 7, "--protocol-version", 1) as devnet:
    start_time_s, payment_file = time.time(), devnet.directory / "payroll.csv"

    def send_file(amounts, *flags):
        payment_file.write_text("debit_account,creditor,credit_account,amount,currency\n" + "".join(f"usd,member-001,usd,{amount},USD\n" for amount in amounts))
        return devnet.run_command(NODE, "transfer", "--file", payment_file, "--reference", "payroll-01", *flags)

    time.sleep(3.2)
    first_run = send_file(["100.00", "200.00", "300.00"], "--no-wait")
    require(first_run.returncode == 0, f"the first run failed: {first_run.stderr}")
    time.sleep(start_time_s + 13 - time.time())
    require(devnet.wait_until_ready(NODE, 10) and not devnet.read_ledger(0), "the node is not ready, or the rows are final already")
    second_run = send_file(["100.00", "200.00", "300.00"] if IS_CONTROL else ["300.00"])
    time.sleep(max(0, start_time_s + 26 - time.time()))
    wait_until(lambda: len(devnet.read_ledger(0)) >= 3, 15)
    paid_amounts = Counter(entry["amount"] for entry in devnet.read_ledger(0) if entry["status"] == "final")
    report_result(paid_amounts["300.00"] > 1, f"the second run exited with {second_run.returncode}; the payments by amount are {dict(paid_amounts)}")
