"""G18, D6: a transaction that a resent message has paid must not be reported as refused and not paid."""

import json
import signal
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet, wait_until

PRIMARY_INDEX, SECONDARY_INDEX = 0, 4
MESSAGE = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>2030-01-25T08:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>{uetr}</UETR></PmtId><IntrBkSttlmAmt Ccy="USD">10.00</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ada</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Bo</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""

with start_devnet(4, "--secondaries", 1) as devnet:
    uetr, peer_indexes = str(uuid.uuid4()), (1, 2, 3, SECONDARY_INDEX)

    def send_message(index: int, message_id: str, *flags: str):
        message_file = devnet.directory / f"message-{index}.xml"
        message_file.write_text(MESSAGE.format(message_id=message_id, uetr=uetr))
        return devnet.run_command(index, "transfer", "--file", message_file, "--json", *flags)

    def get_transfer_status(index: int) -> str:
        return devnet.send_request(index, f"/v1/transfers/member-000/{uetr}")[1].get("status")

    # The primary accepts the message while it reaches no peer, and stays cut off while the secondary pays the resent one.
    # The peers are paused first, because a node refuses submissions 0.7 s after its connections have closed, and 2.2 s after their silence.
    for index in peer_indexes:
        devnet.signal_node(index, signal.SIGSTOP)
    first_run = ThreadPoolExecutor().submit(send_message, PRIMARY_INDEX, "M1", "--timeout", "100s")
    require(wait_until(lambda: get_transfer_status(PRIMARY_INDEX) in ("pending", "tentative"), 10), "the primary did not accept the message")
    time.sleep(0.5)
    devnet.signal_node(PRIMARY_INDEX, signal.SIGSTOP)
    for index in peer_indexes:
        devnet.stop_node(index)
    for index in peer_indexes:
        devnet.start_node(index)
    require(all(devnet.wait_until_ready(index) for index in peer_indexes), "the peers are not ready")
    second_run = send_message(SECONDARY_INDEX, "M1" if IS_CONTROL else "M2")
    require(second_run.returncode == 0, second_run.stderr)
    devnet.signal_node(PRIMARY_INDEX, signal.SIGCONT)

    run = first_run.result()
    result = json.loads(run.stdout)["results"][0]
    report_result(result["status"] in ("refused", "rejected", "expired"),
                  f"the UETR is {get_transfer_status(SECONDARY_INDEX)}; the first run exited with {run.returncode} and reported {result['status']} {result.get('reason', '')}. {run.stderr.strip()}")
