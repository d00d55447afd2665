"""G4, G7, G21: at one node of a member with a secondary node, a file can pay twice if a variant of it starts while the first run waits for a checkpoint.

Two of four signers are paused for 4 s. The first runs start with the pause, and the variants 2 s later, at the same node. Their second plans
then race, so each variant has FILE_COUNT files in each of ROUND_COUNT pauses. With --control no signer is paused.
"""

import itertools
import signal
import sys
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / name) for name in ("lib", "messages")]
from devnet import IS_CONTROL, report_result, require, start_devnet
from messages import build_transaction, build_transfer_message

PRIMARY, PAUSED_SIGNERS, INTERVAL_S = 0, () if IS_CONTROL else (2, 3), 2
VARIANTS, FILE_COUNT, ROUND_COUNT = ("IDs added", "mistyped reference", "UETR removed"), 2, 5


def build_csv(amount, has_id=False):
    return "id," * has_id + "debit_account,creditor,credit_account,amount,currency\n" + f"{uuid.uuid4()}," * has_id + f"usd,member-001,usd,{amount},USD\n"


def build_runs(variant, amount):
    """Return the content and the reference of the first run and of the variant."""
    reference = f"{uuid.uuid4().hex[:8]}-january"
    if variant == "UETR removed":
        return [(build_transfer_message([build_transaction(f"E{amount}", amount, uetr)]), reference) for uetr in (uuid.uuid4(), None)]
    if variant == "IDs added":
        return [(build_csv(amount, has_id), reference) for has_id in (False, True)]
    return [(build_csv(amount), name) for name in (reference, reference.replace("january", "janaury"))]


with start_devnet(4, "--secondaries", 1) as devnet, ThreadPoolExecutor(2 * FILE_COUNT * len(VARIANTS)) as executor:
    def send_file(content, reference):
        path = devnet.directory / str(uuid.uuid4())
        path.write_text(content)
        return devnet.run_command(PRIMARY, "transfer", "--file", path, "--reference", reference, "--timeout", "60s")

    amounts, variants_by_amount = (f"{number}.00" for number in itertools.count(10)), {}
    for _ in range(ROUND_COUNT):
        require(send_file(build_csv("1.00"), uuid.uuid4().hex).returncode == 0, "the ledger does not pay a file")
        new_variants_by_amount = {next(amounts): variant for variant in VARIANTS * FILE_COUNT}
        variants_by_amount |= new_variants_by_amount
        for index in PAUSED_SIGNERS:
            devnet.signal_node(index, signal.SIGSTOP)
        futures = []
        for runs in zip(*(build_runs(variant, amount) for amount, variant in new_variants_by_amount.items())):
            futures += [executor.submit(send_file, *run) for run in runs]
            time.sleep(INTERVAL_S)
        for index in PAUSED_SIGNERS:
            devnet.signal_node(index, signal.SIGCONT)
        print("exit statuses of the first runs and the variants:", [future.result().returncode for future in futures])
    counts_by_amount = Counter(entry.get("amount") for entry in devnet.read_ledger(PRIMARY) if entry["status"] == "final")
    require(all(counts_by_amount[amount] for amount in variants_by_amount), "a row is unpaid")
    duplicate_counts = Counter(variant for amount, variant in variants_by_amount.items() if counts_by_amount[amount] > 1)
    report_result(bool(duplicate_counts), f"{duplicate_counts.total()} of {len(variants_by_amount)} files paid twice: {dict(duplicate_counts)}")
