"""A repeat of a pacs.008 with retry_rejected retries a second time, and pays, if its first retry expired and another message retried since.

With --control the first retry is rejected with AM04 instead of expiring.
"""

import re
import signal
import sys
import time
import uuid
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet, wait_until

DEBTOR = 4

with start_devnet(5, "--signers", 4, "--producers", 4) as devnet:
    require(all(devnet.wait_until_ready(index) for index in range(5)), "the nodes are not ready")
    members = devnet.send_request(DEBTOR, "/v1/network")[1]["members"]
    balance = devnet.send_request(DEBTOR, "/v1/accounts/member-004/usd")[1]["balance"]
    amount, uetr = int(float(balance)) + 5, uuid.uuid4()

    def send_message(message_id, query):
        message = (f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>2020-01-25T08:00:00Z</CreDtTm>'
                   f"<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>{uetr}</UETR></PmtId>"
                   f'<IntrBkSttlmAmt Ccy="USD">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>A</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>{members[DEBTOR]["bic"]}</BICFI></FinInstnId></DbtrAgt>'
                   f'<CdtrAgt><FinInstnId><BICFI>{members[1]["bic"]}</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>B</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>')
        code, body = devnet.send_request(DEBTOR, f"/v1/iso20022?debit_account=usd&credit_account=usd&{query}", message.encode(), content_type="application/xml")
        outcome = re.findall(r"<(?:TxSts|Cd)>(\w+)<", body.decode()) if isinstance(body, bytes) else body
        print(message_id, query, code, outcome)
        return outcome

    retry_query = "retry_rejected=true&wait=final"
    require(wait_until(lambda: send_message("M1", "wait=final") == ["RJCT", "AM04"], 20), "M1 was not rejected with AM04")
    if not IS_CONTROL:  # The producers pause for longer than the lifetime of M2's attempt.
        for index in range(4):
            devnet.signal_node(index, signal.SIGSTOP)
        send_message("M2", f"retry_rejected=true&expires_at={datetime.now(timezone.utc) + timedelta(seconds=2):%Y-%m-%dT%H:%M:%SZ}")
        time.sleep(4)
        for index in range(4):
            devnet.signal_node(index, signal.SIGCONT)
    require(wait_until(lambda: send_message("M2", retry_query) == ["RJCT", "AM04" if IS_CONTROL else "AB03"], 20), "M2 has another outcome")
    require(send_message("M3", retry_query) == ["RJCT", "AM04"], "M3 was not rejected with AM04")
    require(devnet.submit_transfer(0, create_transfer(DEBTOR, "10.00"))[1].get("status") == "final", "the funding is not final")
    time.sleep(1)
    outcome = send_message("M2", retry_query)
    report_result("ACSC" in outcome, f"the repeat of M2, which had already retried the transaction, gave {outcome}")
