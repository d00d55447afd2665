"""A pacs.008 with RjctTm settles by that time or not at all, if the creditor's own upgraded node handles the acceptance (G16).

Finality stalls shortly before RjctTm. 10 s after RjctTm, the creditor's client signs an acceptance and sends it through its own node. Finality then resumes.
With --no-offset, RjctTm has no UTC offset, and the creditor's node signs the acceptance after the stall. --control omits the stall.
"""

import base64
import hashlib
import os
import signal
import sys
import time
import uuid
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet, wait_until
from support import encode_bytes, encode_operation, encode_uint, get_transfer, parse_time, sign_batch, signal_nodes

MESSAGE = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId><CreDtTm>{now:%Y-%m-%dT%H:%M:%S}{zone}</CreDtTm>
<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>{uetr}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="USD">250.00</IntrBkSttlmAmt><IntrBkSttlmDt>{now:%Y-%m-%d}{zone}</IntrBkSttlmDt><SttlmTmReq><RjctTm>{deadline:%H:%M:%S}{zone}</RjctTm></SttlmTmReq><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Ada</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Bo</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
ACCEPTANCE_KIND, AMOUNT_MINOR_UNITS, CREDITOR, PAUSED_SIGNERS = 9, 25_000, 1, () if IS_CONTROL else (2, 3)
HAS_OFFSET = "--no-offset" not in sys.argv
os.environ["TZ"] = "UTC"  # The command reads a time without an offset in its own time zone.

with start_devnet(4) as devnet:
    result = devnet.run_command(CREDITOR, "account", "policy", "usd", "--incoming", "require_acceptance", *(() if HAS_OFFSET else ("--decision-timeout", "30s")))
    require(result.returncode == 0, f"the policy was not set: {result.stderr}")
    time.sleep(1)
    now, transfer = datetime.now(timezone.utc).replace(microsecond=0), {"id": str(uuid.uuid4())}
    deadline = now + timedelta(seconds=10 if HAS_OFFSET else 38)
    require(deadline.date() == now.date(), "the deadline is after midnight UTC")
    message_file = devnet.directory / "message.xml"
    message_file.write_text(MESSAGE.format(now=now, deadline=deadline, uetr=transfer["id"], zone="Z" * HAS_OFFSET))
    result = devnet.run_command(0, "transfer", "--file", message_file, "--no-wait")
    require(wait_until(lambda: get_transfer(devnet, CREDITOR, transfer)[1].get("status") == "reserved", 8), f"the transfer is not reserved: {result.stdout} {result.stderr}")
    receipt = devnet.send_request(CREDITOR, f"/v1/transfers/member-000/{transfer['id']}/receipt")[1]
    time.sleep(max(0, now.timestamp() + 7 - time.time()))
    signal_nodes(devnet, PAUSED_SIGNERS, signal.SIGSTOP)
    time.sleep(max(0, deadline.timestamp() + 10 - time.time()))
    if HAS_OFFSET:
        link = (uuid.UUID(transfer["id"]).bytes + encode_uint(receipt["position"]) + hashlib.sha256(base64.b64decode(receipt["proof"]["operation"])).digest()
                + encode_uint(AMOUNT_MINOR_UNITS))
        acceptance = encode_operation(CREDITOR, str(uuid.uuid4()), time.time() + 60, 0, AMOUNT_MINOR_UNITS, kind=ACCEPTANCE_KIND) + encode_bytes(link)
        batch = sign_batch(devnet.get_path(CREDITOR, "keys/payment.key"), devnet.send_request(CREDITOR, "/v1/network")[1], [acceptance])
        status, response = devnet.send_request(CREDITOR, "/v1/batches", batch)
        require(status in (200, 202, 422, 503), f"the batch returned {status}: {response}")
    signal_nodes(devnet, PAUSED_SIGNERS, signal.SIGCONT)
    require(wait_until(lambda: parse_time(devnet.get_status(CREDITOR)["checkpoint"]["time"]) > deadline.timestamp() + 10, 30) and devnet.wait_until_ready(CREDITOR), "finality did not resume")
    if not HAS_OFFSET:
        devnet.run_command(CREDITOR, "transfer", "accept", f"member-000/{transfer['id']}")
    wait_until(lambda: get_transfer(devnet, CREDITOR, transfer)[1].get("status") != "reserved", 8)
    outcome = get_transfer(devnet, CREDITOR, transfer)[1]
    report_result(outcome.get("status") == "final", f"RjctTm is {deadline}; the transfer is {outcome.get('status')} with the decision time {outcome.get('decision_time')}")
