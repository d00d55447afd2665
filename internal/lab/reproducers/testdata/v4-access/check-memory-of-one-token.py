"""No mix of requests from one token may take its node to 2 GiB, or cause the refusal of another token's payment.

For each kind of request, a token that may pay 1.00 USD keeps sending for DURATION_S and reads no response. Another token pays meanwhile.
Usage: check-memory-of-one-token.py [KIND...]
"""

import collections
import json
import re
import resource
import socket
import sys
import threading
import time
import uuid
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import create_transfer, report_result, require, start_devnet

MAX_RESIDENT_MIB, DURATION_S, MAX_CONNECTION_COUNT, SENDER_COUNT = 2048, 8, 3000, 4


def read_peak_resident_mib(pid: int) -> int:
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) >> 10 if match else 0


def format_message(root: str, content: str) -> bytes:
    return f"<Document><{root}>{content}</{root}></Document>".encode()


def build_requests(reserved: dict[str, str]) -> dict[str, tuple[str, str, bytes]]:
    """Return the path, the media type and the body of each kind of request."""
    wait, item = "?wait=final&timeout=5m", json.dumps(reserved)
    header = "<GrpHdr><MsgId>M</MsgId><CreDtTm>2020-01-25T08:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
    payment = ('<CdtTrfTxInf><PmtId><EndToEndId>E%d</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="USD">5</IntrBkSttlmAmt>'
               "<DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf>")
    payments = "".join(payment % index for index in range(60_000))
    supplement = "<SplmtryData><Envlp><a>" + "x" * 20_000 + "</a></Envlp></SplmtryData>"
    charges = '{"payment":{"charges":[{}' + ",{}" * 21_000 + "]}}"
    return {
        "json-items": ("/v1/transfers/concurrent" + wait, "application/json", ('{"transfers":[' + item + ",{}" * 19_999 + "]}").encode()),
        "json-repeats": ("/v1/transfers/bulk" + wait, "application/json", ('{"transfers":[' + ",".join([item] * 5000) + "]}").encode()),
        "json-charges": ("/v1/transfers", "application/json", charges.encode()),
        "json-bulk-charges": ("/v1/transfers/bulk", "application/json", ('{"transfers":[' + ",".join([charges] * 20) + "]}").encode()),
        "protobuf-items": ("/v1/refusals/bulk", "application/protobuf", b"\x0a\x00" * 20_000),
        "xml-recalls": ("/v1/iso20022?reference=a", "application/xml", format_message("FIToFIPmtCxlReq", "<Undrlyg>" + "<TxInf/>" * 8000 + "</Undrlyg>")),
        "xml-many-recalls": ("/v1/iso20022?reference=b", "application/xml", format_message("FIToFIPmtCxlReq", "<Undrlyg>" + "<TxInf/>" * 99_000 + "</Undrlyg>")),
        "xml-payments": ("/v1/iso20022?reference=c", "application/xml", format_message("FIToFICstmrCdtTrf", header % 60_000 + payments)),
        "xml-shared-header": ("/v1/iso20022?reference=d", "application/xml", format_message("FIToFICstmrCdtTrf", header % 60_000 + payments + supplement)),
        "xml-attributes": ("/v1/iso20022?reference=e", "application/xml",
                           format_message("FIToFICstmrCdtTrf", header % 1 + ("<SplmtryData" + ' a=""' * 200_000 + "/>") * 16 + payment % 0)),
    }


def send_requests(request: bytes, deadline: float) -> None:
    while time.monotonic() < deadline and len(connections) < MAX_CONNECTION_COUNT and read_peak_resident_mib(pid) < MAX_RESIDENT_MIB:
        with suppress(OSError):
            connection = socket.create_connection(("127.0.0.1", port), timeout=2)
            connections.append(connection)
            connection.sendall(request)
        time.sleep(0.01)


def create_token(name: str, **fields: object) -> str:
    status, token = devnet.send_request(0, "/v1/tokens", {"name": name, "scopes": ["submit"], **fields})
    require(status == 200, f"POST /v1/tokens returned {status}: {token}")
    return token["token"]


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with start_devnet(4) as devnet:
    policy = {"id": str(uuid.uuid4()), "account": "usd", "incoming": "require_acceptance"}
    require(devnet.send_request(1, "/v1/account-policies?wait=final", policy)[0] == 200, "the account policy is not final")
    limited_secret, payroll_secret = create_token("gateway", limits=[{"currency": "USD", "daily": "1.00"}]), create_token("payroll")
    transfer = create_transfer(1, "0.01")
    # The entry that each repeat reads is part of a large batch.
    rows = [create_transfer(2, "0.01", memo="m" * 2000) for _ in range(20)] + [transfer] + [create_transfer(2, "0.01", memo="m" * 2000) for _ in range(200)]
    require(devnet.send_request(0, "/v1/transfers/bulk?wait=reserved", {"transfers": rows})[0] == 200, "the bulk request failed")
    require(devnet.send_request(0, "/v1/transfers?wait=reserved", transfer, token=limited_secret)[1].get("status") == "reserved", "the transfer is not reserved")
    pid, port, refusal_count = devnet.nodes[0]["pid"], int(devnet.nodes[0]["api_url"].rsplit(":", 1)[1]), 0
    for kind, (path, media_type, body) in build_requests(transfer).items():
        if sys.argv[1:] and kind not in sys.argv:
            continue
        head = f"POST {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {limited_secret}\r\nContent-Type: {media_type}\r\nContent-Length: {len(body)}\r\n\r\n"
        connections: list[socket.socket] = []
        statuses: collections.Counter[str] = collections.Counter()
        deadline = time.monotonic() + DURATION_S
        senders = [threading.Thread(target=send_requests, args=(head.encode() + body, deadline)) for _ in range(SENDER_COUNT)]
        for sender in senders:
            sender.start()
        while time.monotonic() < deadline + 2:
            response = devnet.submit_transfer(0, create_transfer(2), token=payroll_secret)[1]
            statuses[str(response.get("detail") or response["status"])] += 1
            status, response = devnet.send_request(0, "/v1/transfers/bulk", {"transfers": [create_transfer(2) for _ in range(10)]}, token=payroll_secret)
            statuses["final" if status == 200 else "bulk: " + response["detail"]] += 1
        for sender in senders:
            sender.join()
        print(f"{kind}: {len(connections)} requests, a peak of {read_peak_resident_mib(pid)} MiB, other payments {dict(statuses)}", flush=True)
        refusal_count += statuses.total() - statuses["final"]
        for connection in connections:
            connection.close()
        if read_peak_resident_mib(pid) >= MAX_RESIDENT_MIB:
            break
        time.sleep(2)
    resident_mib = read_peak_resident_mib(pid)
    devnet.stop_node(0)
    report_result(resident_mib >= MAX_RESIDENT_MIB or refusal_count > 0, f"the node reached {resident_mib} MiB, and refused {refusal_count} requests of another token")
