"""An ID that was reported `expired` stays unpaid without a further request.

In protocol version 1, another member's node holds a client-signed batch with a late expiry, and is paused before any producer has it.
The debtor's node accepts the same transfer with an early expiry, and reports `expired`. The relay then resumes. --control runs version 2.
Signing needs the Python package `cryptography`.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, format_member, report_result, require, start_devnet, wait_until
from support import encode_operation, format_time, get_balance, get_transfer, sign_batch, signal_nodes

DEBTOR, RELAY, PRODUCERS = 4, 5, range(4)
with start_devnet(6, "--producers", 4, "--signers", 4, "--protocol-version", 2 if IS_CONTROL else 1, "--seed", time.time_ns() % 10**9, is_lab=True) as devnet:
    transfer, debtor = create_transfer(1, "500.00"), format_member(DEBTOR)
    require(devnet.submit_transfer(RELAY, create_transfer(1))[1].get("status") == "final", "the relay's own transfer is not final")
    batch = sign_batch(devnet.get_path(DEBTOR, "keys/payment.key"), devnet.send_request(RELAY, "/v1/network")[1],
                       [encode_operation(DEBTOR, transfer["id"], time.time() + 300, 1, 50000)])
    signal_nodes(devnet, PRODUCERS, signal.SIGSTOP)
    time.sleep(0.1)
    early_expiry_s = time.time() + 2
    with ThreadPoolExecutor(2) as executor:
        responses = list(executor.map(lambda request: devnet.send_request(*request),
                                      [(RELAY, "/v1/batches", batch), (DEBTOR, "/v1/transfers", transfer | {"expires_at": format_time(early_expiry_s)})]))
    require(all(status in (200, 202) for status, _ in responses), f"expected an acknowledgment from both nodes: {responses}")
    devnet.signal_node(RELAY, signal.SIGSTOP)
    for index in PRODUCERS:  # The batches in their sockets are lost.
        devnet.stop_node(index)
    time.sleep(max(0, early_expiry_s + 1 - time.time()))
    for index in PRODUCERS:
        devnet.start_node(index)
    require(wait_until(lambda: get_transfer(devnet, DEBTOR, transfer, debtor)[1].get("status") == "expired", 60),
            f"the transfer did not expire: {get_transfer(devnet, DEBTOR, transfer, debtor)}")
    devnet.signal_node(RELAY, signal.SIGCONT)
    require(devnet.wait_until_ready(RELAY), "the relay is not ready")
    is_paid = wait_until(lambda: get_transfer(devnet, 1, transfer, debtor)[1].get("status") == "final", 20)
    report_result(is_paid, f"the ID was reported expired; with no further request, the creditor's balance is {get_balance(devnet, 1, 'member-001/usd')} "
                  f"and its node reports {get_transfer(devnet, 1, transfer, debtor)[1].get('status')}")
