"""A paid file pays again at a node that lags, if IDs were added, its UETRs removed or its reference mistyped. Promises G4, G6, G21.

With --control the secondary's links have no delay.
"""

import sys
import time
import uuid
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "messages"))
import proxied_cluster
from messages import build_transaction, build_transfer_message
from proxied_cluster import IS_CONTROL, report_result, require, run_program, start_cluster

PRIMARY, SECONDARY, LINK_DELAY_S = 0, 4, 0.8
BIC_FLAGS = {"member-000": ["--bic", "LAAASEL0"], "member-001": ["--bic", "LAABUSL0"]}


def run_program_with_bic(*arguments, **options):
    run_program(*arguments, *(BIC_FLAGS.get(arguments[4], []) if arguments[:2] == ("keygen", "--directory") else []), **options)


def build_csv(*amounts, has_ids=False):
    return "id," * has_ids + "debit_account,creditor,credit_account,amount,currency\n" + "".join(f"{uuid.uuid4()}," * has_ids + f"usd,member-001,usd,{amount},USD\n" for amount in amounts)


def send_file(index, content, reference):
    path = cluster.directory / "payments"
    path.write_text(content)
    return cluster.run_command(index, "transfer", "--file", path, "--reference", reference)


CASES = {  # The amount, and the content and reference of each run.
    "IDs added": ("11.00", (build_csv("11.00"), "salaries"), (build_csv("11.00", has_ids=True), "salaries")),
    "mistyped reference": ("12.00", (build_csv("12.00"), "dividends-january"), (build_csv("12.00"), "dividends-janaury")),
    "UETR removed": ("13.00", *[(build_transfer_message([build_transaction("E1", "13.00", uetr)]), "invoices") for uetr in (uuid.uuid4(), None)]),
    "row inserted": ("14.00", (build_csv("1.00", "14.00"), "rent"), (build_csv("1.00", "2.00", "14.00"), "rent")),
}
proxied_cluster.run_program = run_program_with_bic
with start_cluster() as cluster:
    if not IS_CONTROL:
        cluster.link_delays_s = dict.fromkeys(cluster.list_links(SECONDARY), LINK_DELAY_S)
    time.sleep(3)
    for name, (_, first_run, second_run) in CASES.items():
        result = send_file(PRIMARY, *first_run)
        require(result.returncode == 0, f"the first run failed: {result.stderr}")
        time.sleep(0.1)
        result = send_file(SECONDARY, *second_run)
        print(f"{name}: the second run exited with {result.returncode}: {result.stderr[:200]!r}")
    time.sleep(2)
    amounts = Counter(entry.get("amount") for entry in cluster.read_ledger(1) if entry["status"] == "final")
    payment_counts = {name: amounts[case[0]] for name, case in CASES.items()}
    report_result(max(payment_counts.values()) > 1, f"payments of the row: {payment_counts}")
