"""A decline may succeed only if the payment is not and will not be made.

A pacs.008 above the approval threshold is sent, and is resent with a later CreDtTm, which leaves it the same payment. The
newest waiting approval is approved, and the message is paid. The first approval is then declined.
With --control the message is resent unchanged.

With --missing-memo-key, a transfer is first requested as the last of 1,500 rows, and is then approved and repeated alone.
It is declined at a secondary that lacks the newest memo key. With --control the secondary has that key.
"""

import shutil
import subprocess
import sys
import time
import uuid
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, get_binary, report_result, require, start_devnet, wait_until

PRIMARY, SECONDARY = 0, 4
LACKS_MEMO_KEY = "--missing-memo-key" in sys.argv
PAYMENT_ID = str(uuid.uuid4())


def rotate_memo_key() -> None:
    keys_file = devnet.directory.parent / "new-keys.json"
    devnet.stop_node(SECONDARY)
    subprocess.run([get_binary(), "keygen", "rotate", "--config", devnet.get_path(PRIMARY, "node.toml"), "--output", keys_file, "memo"], check=True, capture_output=True)
    devnet.stop_node(PRIMARY)
    devnet.start_node(PRIMARY)
    require(devnet.wait_until_ready(PRIMARY), "the primary is not ready")
    update = devnet.run_command(PRIMARY, "governance", "update", "--key", devnet.get_path(PRIMARY, "keys/administration.key"), "--keys", keys_file, "--force")
    require(update.returncode == 0, "the rotation failed: " + update.stderr)
    if IS_CONTROL:
        shutil.copytree(devnet.get_path(PRIMARY, "keys/rotated"), devnet.get_path(SECONDARY, "keys/rotated"), dirs_exist_ok=True)
    devnet.start_node(SECONDARY)
    require(devnet.wait_until_ready(SECONDARY) and devnet.wait_until_ready(PRIMARY), "a node is not ready")


def send_message(created_at: datetime) -> None:
    message = f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>{created_at:%Y-%m-%dT%H:%M:%SZ}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>{PAYMENT_ID}</UETR></PmtId><IntrBkSttlmAmt Ccy="USD">90000.00</IntrBkSttlmAmt>
<DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
    devnet.send_request(PRIMARY, "/v1/iso20022?wait=final", message.encode(), token=secret, content_type="application/xml")


def approve_newest_approval() -> str:
    """Return the ID of the oldest approval."""
    approvals = devnet.send_request(PRIMARY, "/v1/approvals")[1]["approvals"]
    require(approvals, "the payment needs no approval")
    require(devnet.send_request(PRIMARY, f"/v1/approvals/{approvals[-1]['approval_id']}", {"status": "approved"})[0] == 200, "the approval failed")
    return approvals[0]["approval_id"]


with start_devnet(4, "--secondaries", int(LACKS_MEMO_KEY)) as devnet:
    if LACKS_MEMO_KEY:
        rotate_memo_key()
    limits = [{"currency": "USD", "approval_threshold": "100.00"}]
    status, token = devnet.send_request(PRIMARY, "/v1/tokens", {"name": "gateway", "scopes": ["read", "submit"], "limits": limits})
    require(status == 200, f"POST /v1/tokens returned {status}: {token}")
    secret, declining_index = token["token"], SECONDARY if LACKS_MEMO_KEY else PRIMARY
    if LACKS_MEMO_KEY:
        transfer = create_transfer(1, "90000.00", id=PAYMENT_ID, memo="Invoice 4711")
        devnet.send_request(PRIMARY, "/v1/transfers/bulk", {"transfers": [create_transfer(2, "0.01", memo="Fee") for _ in range(1499)] + [transfer]}, token=secret)
        time.sleep(2)
        approval_id = approve_newest_approval()
        devnet.submit_transfer(PRIMARY, transfer, token=secret)
    else:
        first_time = datetime.now(timezone.utc)
        second_time = first_time + timedelta(seconds=0 if IS_CONTROL else 2)
        send_message(first_time)
        time.sleep(2)
        send_message(second_time)
        approval_id = approve_newest_approval()
        send_message(second_time)
    lookup_path = f"/v1/transfers/member-000/{PAYMENT_ID}?omit_memos=true"
    require(wait_until(lambda: devnet.send_request(declining_index, lookup_path)[1].get("status") == "final", 20), "the approved payment is not final")
    time.sleep(3)

    status, response = devnet.send_request(declining_index, f"/v1/approvals/{approval_id}", {"status": "declined"})
    description = response.get("code") or f"{response['status']}, with the operation {response['operation']['status']}"
    report_result(status == 200, f"the decline of the final payment {PAYMENT_ID} got {status} {description}")
