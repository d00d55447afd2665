"""A pacs.008 with RjctTm settles by that time or not at all.

The creditor's client signs the acceptance itself, after the deadline, and sends it through another member's node. With --control it sends it through its own.
"""

import base64
import hashlib
import sys
import time
import uuid
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet, wait_until
from support import encode_bytes, encode_operation, encode_uint, get_transfer, sign_batch

MESSAGE = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId><CreDtTm>{now:%Y-%m-%dT%H:%M:%SZ}</CreDtTm>
<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>{uetr}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="USD">250.00</IntrBkSttlmAmt><IntrBkSttlmDt>{now:%Y-%m-%d}Z</IntrBkSttlmDt><SttlmTmReq><RjctTm>{deadline:%H:%M:%SZ}</RjctTm></SttlmTmReq><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Ada</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Bo</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
ACCEPTANCE_KIND, AMOUNT_MINOR_UNITS = 9, 25_000

with start_devnet(4) as devnet:
    require(devnet.run_command(1, "account", "policy", "usd", "--incoming", "require_acceptance").returncode == 0, "the policy was not set")
    now, transfer = datetime.now(timezone.utc), {"id": str(uuid.uuid4())}
    deadline = now + timedelta(seconds=12)
    require(deadline.date() == now.date(), "the deadline is after midnight UTC")
    devnet.send_request(0, "/v1/iso20022?wait=reserved", MESSAGE.format(now=now, deadline=deadline, uetr=transfer["id"]).encode(), content_type="application/xml")
    require(wait_until(lambda: get_transfer(devnet, 1, transfer)[1].get("status") == "reserved", 30), "the transfer is not reserved")
    receipt = devnet.send_request(1, f"/v1/transfers/member-000/{transfer['id']}/receipt")[1]
    time.sleep(max(0, deadline.timestamp() + 5 - time.time()))
    link = (uuid.UUID(transfer["id"]).bytes + encode_uint(receipt["position"]) + hashlib.sha256(base64.b64decode(receipt["proof"]["operation"])).digest()
            + encode_uint(AMOUNT_MINOR_UNITS))
    acceptance = encode_operation(1, str(uuid.uuid4()), time.time() + 60, 0, AMOUNT_MINOR_UNITS, kind=ACCEPTANCE_KIND) + encode_bytes(link)
    status, response = devnet.send_request(1 if IS_CONTROL else 2, "/v1/batches?wait=final", sign_batch(devnet.get_path(1, "keys/payment.key"), devnet.send_request(1, "/v1/network")[1], [acceptance]))
    require(status == 200, f"the batch returned {status}: {response}")
    outcome = get_transfer(devnet, 1, transfer)[1]
    report_result(outcome.get("status") == "final", f"RjctTm is {deadline}; the transfer is {outcome.get('status')} with the decision time {outcome.get('decision_time')}")
