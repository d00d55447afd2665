"""A camt.056 for an expired payment must not recall an older one with the same EndToEndId.

--control gives the expired payment its own EndToEndId.
"""

import sys
import uuid
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet
from messages import build_transaction, build_transfer_message, find_values, send_message

AGENT = "<Agt><FinInstnId><BICFI>{}</BICFI></FinInstnId></Agt>"
RECALL = ('<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq><Assgnmt><Id>A1</Id>'
          f"<Assgnr>{AGENT.format('LAAASEL0')}</Assgnr><Assgne>{AGENT.format('LAABUSL0')}</Assgne><CreDtTm>2030-01-25T08:00:00Z</CreDtTm></Assgnmt>"
          "<Undrlyg><TxInf><CxlId>C1</CxlId><OrgnlEndToEndId>{}</OrgnlEndToEndId><CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg></FIToFIPmtCxlReq></Document>")

with start_devnet() as devnet:
    def get_status(uetr):
        return devnet.send_request(0, f"/v1/transfers/member-000/{uetr}")[1].get("status")

    for number in range(40):  # A payment with so short a deadline can also be refused or paid.
        first_uetr, second_uetr, first_reference = str(uuid.uuid4()), str(uuid.uuid4()), f"RENT-{number}"
        second_reference = first_reference + "-FEBRUARY" * IS_CONTROL
        send_message(devnet, 0, build_transfer_message([build_transaction(first_reference, uetr=first_uetr)], f"A{number}"), "wait=final")
        require(get_status(first_uetr) == "final", "the first payment is not final")
        deadline = datetime.now(timezone.utc) + timedelta(milliseconds=20 + 10 * number)
        timing = f"<IntrBkSttlmDt>{deadline:%Y-%m-%d}</IntrBkSttlmDt><SttlmTmReq><RjctTm>{deadline:%H:%M:%S.%f}Z</RjctTm></SttlmTmReq>"
        response = send_message(devnet, 0, build_transfer_message([build_transaction(second_reference, "260.00", second_uetr, timing)], f"B{number}"), "wait=final")
        if get_status(second_uetr) == "expired":
            break
    require(get_status(second_uetr) == "expired", f"no payment expired: {response}")
    status, report = send_message(devnet, 0, RECALL.format(second_reference), "wait=final")
    recalls = [entry for entry in devnet.read_ledger(0) if entry["type"] == "recall"]
    report_result(bool(recalls), f"the camt.056 got HTTP {status} {find_values(report, 'TxSts')} {find_values(report, 'AddtlInf') or report[:200]}; recalled: {[entry.get('original_id') == first_uetr for entry in recalls]}")
