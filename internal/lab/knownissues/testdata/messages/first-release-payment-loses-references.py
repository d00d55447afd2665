"""A pacs.008 that release 0.1.0 paid loses its EndToEndId for returns and statements. With --control, the newest command pays it."""
from support import *
from messages import *

def build_return(return_id, references):
    return build_return_message(f'<RtrId>{return_id}</RtrId>{references}<RtrdIntrBkSttlmAmt Ccy="USD">100.00</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>', return_id)

with start_devnet(4, is_released=True) as devnet:
    def pay_message(reference, transactions, is_released):
        path = devnet.directory / f"{reference}.xml"
        path.write_text(build_transfer_message(transactions, reference))
        result = devnet.run_command(0, "transfer", "--file", path, "--reference", reference, is_released=is_released)
        require(result.returncode == 0, result.stderr)
    invoice_id, earlier_id, later_id = (str(uuid.uuid4()) for _ in range(3))
    pay_message("january", [build_transaction("INVOICE-1", uetr=invoice_id), build_transaction("RENT", "100.00", earlier_id)], not IS_CONTROL)
    for index in range(4):
        upgrade_node(devnet, index)
    time.sleep(3)
    activate_version(devnet, 3)
    wait_for_version(devnet, 3)
    # Another debtor uses the same EndToEndId.
    later = create_transfer(1, "900.00", id=later_id, payment={"end_to_end_id": "RENT", "debtor": {"name": "Cy"}, "creditor": {"name": "Di"}})
    require(devnet.submit_transfer(2, later)[1].get("status") == "final", "the later transfer is not final")
    require(wait_until(lambda: len(devnet.send_request(1, "/v1/transfers/search?reference=RENT")[1]["transfers"]) == 2, 10), "the search does not find 2 transfers")
    failures = []
    status, text = send_message(devnet, 1, build_return("R1", "<OrgnlEndToEndId>RENT</OrgnlEndToEndId>"), "wait=final")
    print("ambiguous return:", status, find_values(text, "TxSts") or text)
    for entry in devnet.read_ledger(1):
        if entry["type"] == "return" and entry["status"] == "final":
            failures.append(f"a return that matches 2 transfers paid {entry['amount']} USD to {entry['creditor']}")
    status, text = send_message(devnet, 1, build_return("R2", f"<OrgnlEndToEndId>INVOICE-1</OrgnlEndToEndId><OrgnlUETR>{invoice_id}</OrgnlUETR>"), "wait=final")
    print("return with UETR and EndToEndId:", status, find_values(text, "TxSts") or text)
    if find_values(text, "TxSts") != ["ACSC"]:
        failures.append(f"a return with the correct UETR and EndToEndId got {status}")
    for name, path in (("camt.053", "/v1/accounts/member-001/usd/statement?format=camt.053"), ("pacs.008", f"/v1/transfers/member-000/{invoice_id}?format=pacs.008")):
        text = str(devnet.send_request(1, path)[1])
        print(name, find_values(text, "EndToEndId"), find_values(text, "Nm"))
        if "INVOICE-1" not in find_values(text, "EndToEndId"):
            failures.append(f"the {name} lacks the EndToEndId")
    print("memo:", devnet.send_request(1, f"/v1/transfers/member-000/{invoice_id}")[1]["memo"])
    report_result(bool(failures), "; ".join(failures) or "the references were matched")
