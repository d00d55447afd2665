"""A token must not take more memory than a node has with unread responses to malformed HTTP/2 requests.

Each connection presents a read token once, and then sends 249 requests with a Connection header, which net/http answers
without the handler. The flow control window is 0, or with --control its default size.
"""


import re
import socket
import struct
import sys
import time
from pathlib import Path
import urllib.parse
from contextlib import suppress

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, start_devnet

MAX_RESIDENT_BYTES = 2 << 30
MAX_CONNECTION_COUNT, STREAM_COUNT = 1500, 250
HEADERS_FRAME, SETTINGS_FRAME, END_STREAM_AND_HEADERS, ACK, INITIAL_WINDOW_SIZE = 1, 4, 5, 1, 4


def read_resident_bytes(pid: int) -> int:
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) << 10 if match else 0


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload


header_block = b"\x82\x86\x04\x0a/v1/status\x01\x09localhost"  # HPACK of GET http://localhost/v1/status.
preface = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS_FRAME, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, 65_535 if IS_CONTROL else 0))
           + encode_frame(SETTINGS_FRAME, ACK, 0, b""))
malformed = b"".join(encode_frame(HEADERS_FRAME, END_STREAM_AND_HEADERS, 2 * index + 1, header_block + b"\x00\x0aconnection\x05close") for index in range(1, STREAM_COUNT))

with start_devnet(4) as devnet:
    authorization = ("Bearer " + devnet.send_request(0, "/v1/tokens", {"name": "viewer", "scopes": ["read"]})[1]["token"]).encode()
    requests = preface + encode_frame(HEADERS_FRAME, END_STREAM_AND_HEADERS, 1, header_block + b"\x0f\x08" + bytes([len(authorization)]) + authorization) + malformed
    address, pid, connections = urllib.parse.urlsplit(devnet.nodes[0]["api_url"]), devnet.nodes[0]["pid"], []
    while len(connections) < MAX_CONNECTION_COUNT and read_resident_bytes(pid) < MAX_RESIDENT_BYTES:
        connections.append(socket.create_connection((address.hostname, address.port)))
        with suppress(OSError):
            connections[-1].sendall(requests)
        time.sleep(0.01)
    time.sleep(2)
    metrics = devnet.send_request(0, "/metrics", timeout_s=10)[1]
    gauges = re.findall(rb"(?m)^(?:go_goroutines|lindqvist_api_requests_in_progress|lindqvist_api_reserved_bytes) .*", metrics) if isinstance(metrics, bytes) else []
    resident_bytes, is_running = read_resident_bytes(pid), devnet.is_running(0)
    devnet.stop_node(0)
    report_result(resident_bytes >= MAX_RESIDENT_BYTES or not is_running,
                  f"{len(connections)} connections with a read token, with {len(requests)} bytes each, gave a resident size of {resident_bytes >> 20} MiB; metrics: {gauges}")
