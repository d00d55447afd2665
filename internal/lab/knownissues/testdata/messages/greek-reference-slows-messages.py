"""Some of 256 concurrent pacs.008 messages under a Greek reference in capitals get no result within 40 s.

--control uses a Latin reference. --words=N, --padding=N and --requests=N set the load. The script kills the node at 4 GiB.
"""

import re
import sys
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, start_devnet
from messages import build_transaction, build_transfer_message, send_message

OPTIONS = dict(argument.split("=") for argument in sys.argv if "=" in argument)
WORDS = "ΜΙΣΘΟΔΟΣΙΑ ΠΡΟΣΩΠΙΚΟΥ ΚΑΤΑΣΤΗΜΑΤΟΣ ΘΕΣΣΑΛΟΝΙΚΗΣ ΙΑΝΟΥΑΡΙΟΥ".split()[:int(OPTIONS.get("--words", 5))]
REFERENCE, REQUEST_COUNT, LIMIT_MIB = "PAYROLL OF THE BRANCH JANUARY" if IS_CONTROL else " ".join(WORDS) + " AB" * int(OPTIONS.get("--padding", 0)), int(OPTIONS.get("--requests", 256)), 4096


def send_payments(number):
    message = build_transfer_message([build_transaction(f"E{number}-{row}", f"{number + 1}.00") for row in range(4)], f"M{number}")
    return send_message(devnet, 0, message, "wait=final&reference=" + quote(f"{REFERENCE} {uuid.uuid4().hex}"))[0]


def get_peak_memory_mib():
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{devnet.nodes[0]['pid']}/status").read_text())[1]) // 1024


def measure_transfer():
    time.sleep(3)
    start_time = time.monotonic()
    return devnet.submit_transfer(0, create_transfer(1))[0], round(time.monotonic() - start_time, 1)


with start_devnet(4) as devnet, ThreadPoolExecutor(REQUEST_COUNT + 1) as pool:
    start_time = time.monotonic()
    futures, probe = [pool.submit(send_payments, number) for number in range(REQUEST_COUNT)], pool.submit(measure_transfer)
    while (peak_mib := get_peak_memory_mib()) < LIMIT_MIB and not all(future.done() for future in [*futures, probe]):
        time.sleep(0.1)
    duration_s = time.monotonic() - start_time
    devnet.stop_node(0)
    report_result(any(future.result() != 200 for future in futures), f"peak RSS {peak_mib} MiB after {duration_s:.0f} s; HTTP statuses {dict(Counter(future.result() for future in futures))}; "
                  f"a plain transfer (status, seconds): {probe.result()}")
