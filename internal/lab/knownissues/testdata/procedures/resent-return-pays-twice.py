"""A pacs.004 without a RtrId pays twice if it is resent under a new MsgId to another node, while a stopped node holds the first return.

With --control it is resent to the node that holds the first return.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, format_member, report_result, require, start_devnet, wait_until

CREDITOR, DEBTOR, SECONDARY = 0, 1, 4

with start_devnet(4, "--secondaries", 1) as devnet:
    require(all(devnet.wait_until_ready(index) for index in range(5)), "the nodes are not ready")
    transfer = create_transfer(CREDITOR, "10.00")
    require(devnet.submit_transfer(DEBTOR, transfer)[1].get("status") == "final", "the transfer is not final")

    def get_original(index):
        return devnet.send_request(index, f"/v1/transfers/{format_member(DEBTOR)}/{transfer['id']}")[1]

    def send_return(index, message_id, query=""):
        message = (f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr><GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>2020-01-25T08:00:00Z</CreDtTm>'
                   f"<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><TxInf><OrgnlUETR>{transfer['id']}</OrgnlUETR>"
                   '<RtrdIntrBkSttlmAmt Ccy="USD">4</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf></PmtRtr></Document>')
        status, body = devnet.send_request(index, f"/v1/iso20022?{query}", message.encode(), content_type="application/xml")
        print(message_id, status, body if status >= 400 else "")
        return status

    require(wait_until(lambda: all(get_original(index).get("status") == "final" for index in (CREDITOR, SECONDARY)), 30), "the creditor lacks the transfer")
    # The producers are killed before they read the first return, so that only the secondary has it.
    for index in range(4):
        devnet.signal_node(index, signal.SIGSTOP)
    require(send_return(SECONDARY, "M1") == 202, "the first return was not stored")
    if IS_CONTROL:
        send_return(SECONDARY, "M2")
    for index in range(5):
        devnet.stop_node(index)
    for index in range(4):
        devnet.start_node(index)
    require(all(devnet.wait_until_ready(index) for index in range(4)), "the producers did not return")
    if not IS_CONTROL:
        require(wait_until(lambda: send_return(CREDITOR, "M2", "wait=final") < 500, 30), "the creditor's node is unavailable")
    devnet.start_node(SECONDARY)
    require(devnet.wait_until_ready(SECONDARY) and send_return(SECONDARY, "M1", "wait=final") == 200, "the first return has no outcome")
    is_paid_twice = wait_until(lambda: get_original(CREDITOR).get("returned_amount") == "8.00", 3)
    report_result(is_paid_twice, f"the return of 4.00 has returned {get_original(CREDITOR).get('returned_amount')}")
