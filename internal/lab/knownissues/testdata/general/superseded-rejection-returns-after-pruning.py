"""A rejection leaves every listing once it has a new attempt.

A creditor with a retention period lists it again once its ID index has passed that attempt. With --control it keeps all history.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until

DEBTOR, PRUNING_NODE, ARCHIVE = 0, 1, 3
CREDITOR = ARCHIVE if IS_CONTROL else PRUNING_NODE


def list_rejected_ids(devnet):
    status, page = devnet.send_request(CREDITOR, "/v1/transfers?status=rejected&direction=incoming")
    require(status == 200, f"the listing got HTTP {status}: {page}")
    return [transfer["id"] for transfer in page["transfers"]]


with found_ledger(4, settings={PRUNING_NODE: {"retention": "15s"}}) as devnet:
    transfer = create_transfer(CREDITOR, "2000000.00")
    rejection = devnet.submit_transfer(DEBTOR, transfer)[1]
    require(rejection.get("reason") == "AM04" and wait_until(lambda: list_rejected_ids(devnet), 30), f"the creditor lists no rejection: {rejection}")
    retry = devnet.submit_transfer(DEBTOR, transfer | {"creditor": "member-002", "amount": "1.00", "retry_of": rejection["position"]})[1]
    require(retry.get("status") == "final" and wait_until(lambda: not list_rejected_ids(devnet), 30), f"the rejection did not leave the listing: {retry}")
    require(wait_until(lambda: devnet.submit_transfer(DEBTOR, create_transfer(2)) and get_history(devnet, PRUNING_NODE).get("first_indexed_position", 0) > retry["position"], 240),
            f"node {PRUNING_NODE} did not prune its ID index")
    is_listed = transfer["id"] in list_rejected_ids(devnet)
    report_result(is_listed, f"the ID is final at position {retry['position']}, and the creditor's status=rejected {'lists it again' if is_listed else 'omits it'}")
