"""What a request holds besides its decoded body must not take a node to 2 GiB, or cause the refusal of another token's payment.

For each kind, a token that may pay 1.00 USD opens requests for DURATION_S and reads no response. Another token pays meanwhile.
Usage: check-uncharged-memory.py [--control] [KIND...]. With --control the requests have no body, further headers or large file.
"""

import collections
import itertools
import json
import re
import resource
import socket
import string
import sys
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet

MAX_RESIDENT_MIB, ABORT_RESIDENT_MIB, DURATION_S, SENDER_COUNT, ROW_COUNT = 2048, 2600, 25, 4, 20_000
FRAME_SIZE_BYTES, DATA, HEADERS, SETTINGS, END_STREAM, END_HEADERS = 16384, 0, 1, 4, 1, 4


def read_peak_resident_mib() -> int:
    if not devnet.is_running(0):
        return ABORT_RESIDENT_MIB
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) >> 10 if match else 0


def encode_frame(kind: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream_id.to_bytes(4, "big") + payload


def encode_string(text: str) -> bytes:
    size = len(text)
    return (bytes([size]) if size < 127 else bytes([127, (size - 127) & 127 | 128, (size - 127) >> 7])) + text.encode()


def encode_http2(method: str, path: str, stream_count: int, body: bytes = b"", header_count: int = 0, ends_body: bool = True) -> bytes:
    """Return the bytes of one connection with stream_count equal requests."""
    fields = {":method": method, ":scheme": "http", ":authority": "node", ":path": path, "authorization": f"Bearer {secret}", "content-type": "application/json"}
    fields |= dict.fromkeys(HEADER_NAMES[:header_count], "")
    block = b"".join(b"\0" + encode_string(name) + encode_string(value) for name, value in fields.items())
    frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", encode_frame(SETTINGS, 0, 0, b"")]
    for stream_id in range(1, 2 * stream_count, 2):
        frames.append(encode_frame(HEADERS, END_HEADERS | (0 if body else END_STREAM), stream_id, block))
        for offset in range(0, len(body), FRAME_SIZE_BYTES):
            is_last = ends_body and offset + FRAME_SIZE_BYTES >= len(body)
            frames.append(encode_frame(DATA, END_STREAM * is_last, stream_id, body[offset:offset + FRAME_SIZE_BYTES]))
    return b"".join(frames)


def encode_http1(method: str, path: str, body: bytes = b"", header_count: int = 0, media_type: str = "application/json") -> bytes:
    further_headers = "".join(f"{name}:\n" for name in HEADER_NAMES[:header_count])
    return f"{method} {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {secret}\r\nContent-Type: {media_type}\r\nContent-Length: {len(body)}\r\n{further_headers}\r\n".encode() + body


def format_message(row_count: int, amount: str = "0.01") -> bytes:
    payment = (f'<CdtTrfTxInf><PmtId><EndToEndId>E%d</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="USD">{amount}</IntrBkSttlmAmt>'
               "<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>A</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt>"
               "<CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>B</Nm></Cdtr></CdtTrfTxInf>")
    header = f"<GrpHdr><MsgId>M</MsgId><CreDtTm>2020-01-25T08:00:00Z</CreDtTm><NbOfTxs>{row_count}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
    return f"<Document><FIToFICstmrCdtTrf>{header}{''.join(payment % index for index in range(row_count))}</FIToFICstmrCdtTrf></Document>".encode()


def send_file(reference: str, amount: str) -> None:
    """The token's limit refuses most rows, but the reference has them all."""
    status, response = devnet.send_request(0, f"/v1/iso20022?reference={reference}&wait=reserved", format_message(1 if IS_CONTROL else ROW_COUNT, amount), token=secret, content_type="application/xml", timeout_s=90)
    require(status in (200, 202, 403), f"the message got {status}: {str(response)[:500]}")


def build_file_cancellations() -> bytes:
    send_file("a", "0.01")
    return encode_http2("POST", "/v1/file-cancellations", 20, b'{"reference":"a"}')


def build_file_repeats() -> bytes:
    send_file("b", "0.02")
    return encode_http1("POST", "/v1/iso20022?reference=b", format_message(1), media_type="application/xml")


def build_known_ids() -> bytes:
    rows = [create_transfer(2, "0.01", memo="\x01" * 2000 * SCALE) for _ in range(150)]
    require(devnet.send_request(0, "/v1/transfers/bulk?wait=final", {"transfers": rows})[0] == 200, "the bulk request failed")
    return encode_http2("GET", "/v1/transfers/known?include_operations=true&ids=" + ",".join(row["id"] for row in rows), 250)


def get_lookup_path() -> str:
    return f"/v1/transfers/member-000/{reserved['id']}?wait=final&timeout=5m&omit_memos=true"


HEADER_NAMES = [name for length in (2, 3) for letters in itertools.product(string.ascii_lowercase + string.digits, repeat=length) if (name := "".join(letters)) != "te"]
SCALE = 0 if IS_CONTROL else 1
# The function that returns the bytes of one connection, and the number of connections.
KINDS: dict[str, tuple[Callable[[], bytes], int]] = {
    "h2-lookup-bodies": (lambda: encode_http2("GET", get_lookup_path(), 2, b" " * 1_000_000 * SCALE), 1500),
    "h2-barrier-bodies": (lambda: encode_http2("POST", "/v1/barriers", 2, b" " * 1_000_000 * SCALE), 3000),
    "h2-queued-bodies": (lambda: encode_http2("POST", "/v1/refusals/bulk", 2, b'{"refusals":[{}' + (b',{"id":"' + b"\\u0061" * 6 + b'"}') * 19_999 * SCALE + b"]}"), 3000),
    "h2-headers": (lambda: encode_http2("GET", get_lookup_path(), 250, header_count=450 * SCALE), 70),
    "h2-accepted-headers": (lambda: encode_http2("GET", get_lookup_path(), 250, header_count=120 * SCALE), 70),
    "h1-headers": (lambda: encode_http1("GET", get_lookup_path(), header_count=4100 * SCALE), 7000),
    "h1-unfinished-headers": (lambda: encode_http1("GET", "/healthz", header_count=4100 * SCALE)[:-2].replace(b"Authorization", b"Other"), 16_000),
    "h2-known-ids": (build_known_ids, 70),
    "h2-many-known-ids": (build_known_ids, 500),
    "h2-many-streams": (lambda: encode_http2("GET", get_lookup_path(), 250 if SCALE else 1), 1000),
    "file-cancellations": (build_file_cancellations, 100),
    "file-repeats": (build_file_repeats, 3000),
}
MIXED_KINDS = [kind for kind in KINDS if kind != "h1-unfinished-headers" and "many" not in kind]  # The first has no token.


def open_connections(requests: list[bytes], connection_count: int, deadline: float) -> None:
    while time.monotonic() < deadline and len(connections) < connection_count and read_peak_resident_mib() < ABORT_RESIDENT_MIB:
        with suppress(OSError):
            connection = socket.create_connection(("127.0.0.1", port), timeout=2)
            connections.append(connection)
            connection.sendall(requests[len(connections) % len(requests)])


def pay_until(deadline: float) -> None:
    while time.monotonic() < deadline and read_peak_resident_mib() < ABORT_RESIDENT_MIB:
        status, response = devnet.submit_transfer(0, create_transfer(2), token=payroll_secret)
        statuses[str(response.get("detail") or response.get("status") or "no response")[:110]] += 1
        time.sleep(0.2)


def create_token(name: str, **fields: object) -> str:
    status, token = devnet.send_request(0, "/v1/tokens", {"name": name, "scopes": ["submit", "read", "read_memos"], **fields})
    require(status == 200, f"POST /v1/tokens returned {status}: {token}")
    return token["token"]


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
failures = []
for kind in [argument for argument in sys.argv[1:] if argument != "--control"] or [*MIXED_KINDS, "mixed"]:
    with start_devnet(4) as devnet:
        policy = {"id": str(uuid.uuid4()), "account": "usd", "incoming": "require_acceptance"}
        require(devnet.send_request(1, "/v1/account-policies?wait=final", policy)[0] == 200, "the account policy is not final")
        secret, payroll_secret = create_token("gateway", limits=[{"currency": "USD", "daily": "1.00"}]), create_token("payroll")
        reserved = create_transfer(1, "0.01")
        require(devnet.send_request(0, "/v1/transfers?wait=reserved", reserved, token=secret)[1].get("status") == "reserved", "the transfer is not reserved")
        pid, port = devnet.nodes[0]["pid"], int(devnet.nodes[0]["api_url"].rsplit(":", 1)[1])
        requests = [KINDS[name][0]() for name in (MIXED_KINDS if kind == "mixed" else [kind])]
        connection_count = 3000 if kind == "mixed" else KINDS[kind][1]
        connections: list[socket.socket] = []
        statuses: collections.Counter[str] = collections.Counter()
        deadline = time.monotonic() + DURATION_S
        threads = [threading.Thread(target=open_connections, args=(requests, connection_count, deadline)) for _ in range(SENDER_COUNT)]
        threads.append(threading.Thread(target=pay_until, args=(deadline,)))
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads) and read_peak_resident_mib() < ABORT_RESIDENT_MIB:
            time.sleep(0.1)
        resident_mib, outcomes = read_peak_resident_mib(), dict(statuses)
        print(f"{kind}: {len(connections)} connections, a peak of {resident_mib} MiB, other payments {json.dumps(outcomes)}", flush=True)
        if resident_mib >= MAX_RESIDENT_MIB or set(outcomes) - {"final", "pending", "tentative"}:
            failures.append(kind)

        devnet.stop_node(0)
        for connection in connections:
            connection.close()
report_result(bool(failures), f"kinds that exhausted the node or refused another token: {failures}")
