"""Shared by the reproducers in this directory. Signing needs the Python package `cryptography`."""

import base64
import hashlib
import json
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import OPENER, Devnet, Json, create_transfer, get_binary, require, start_devnet, wait_until


def format_time(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def parse_time(text: str) -> float:
    return datetime.fromisoformat(re.sub(r"\.(\d+)", lambda match: "." + match[1][:6].ljust(6, "0"), text).replace("Z", "+00:00")).timestamp()


def signal_nodes(devnet: Devnet, indexes: object, signal_number: int) -> None:
    for index in indexes:
        devnet.signal_node(index, signal_number)


def restart_node(devnet: Devnet, index: int) -> None:
    devnet.stop_node(index, signal.SIGTERM)
    devnet.start_node(index)
    require(devnet.wait_until_ready(index), f"node {index} is not ready after its restart")


def get_transfer(devnet: Devnet, index: int, transfer: Json, debtor: str = "member-000", query: str = "") -> tuple[int, Json]:
    return devnet.send_request(index, f"/v1/transfers/{debtor}/{transfer['id']}{query}")


def get_balance(devnet: Devnet, index: int, account: str) -> str:
    return devnet.send_request(index, f"/v1/accounts/{account}")[1].get("balance")


def create_token(devnet: Devnet, index: int, name: str, scopes: list[str], **usd_limits: str) -> str:
    limits = {"limits": [{"currency": "USD", **usd_limits}]} if usd_limits else {}
    status, token = devnet.send_request(index, "/v1/tokens", {"name": name, "scopes": scopes, **limits})
    require(status == 200, f"POST /v1/tokens returned {status}: {token}")
    return token["token"]


def read_events(devnet: Devnet, index: int, duration_s: float = 2) -> list[Json]:
    node, events, deadline = devnet.nodes[index], [], time.monotonic() + duration_s
    with OPENER.open(urllib.request.Request(node["api_url"] + "/v1/events", headers={"Authorization": "Bearer " + node["api_token"]}), timeout=10) as stream:
        while time.monotonic() < deadline:
            if (line := stream.readline()).startswith(b"data:"):
                events.append(json.loads(line[5:]))
    return events


def run_offline(*arguments: object, directory: Path | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run([get_binary(), *map(str, arguments)], cwd=directory, capture_output=True, text=True, timeout=120)


def run_governance(devnet: Devnet, index: int, *arguments: object, key_index: int | None = None, timeout_s: float = 60) -> subprocess.CompletedProcess[str]:
    key_file = devnet.get_path(index if key_index is None else key_index, "keys/administration.key")
    return devnet.run_command(index, "governance", *arguments, "--json", "--key", key_file, timeout_s=timeout_s)


def require_governance(devnet: Devnet, index: int, *arguments: object, key_index: int | None = None) -> Json:
    result = run_governance(devnet, index, *arguments, key_index=key_index)
    require(result.returncode == 0, f"governance {arguments} at node {index} failed: {result.stderr}")
    time.sleep(0.2)  # The other nodes commit the same checkpoint.
    return json.loads(result.stdout)


def enact_change(devnet: Devnet, voter_indexes: list[int], *flags: object) -> None:
    result = require_governance(devnet, voter_indexes[0], "propose", *flags)
    for index in voter_indexes[1:]:
        if result.get("proposal"):
            result = require_governance(devnet, index, "vote", result["hash"])
    require(result.get("outcome") == "enacted", f"the change {flags} was not enacted: {result}")


def rotate_payment_key(devnet: Devnet, index: int, secondary_index: int | None = None) -> None:
    """Steps 1 and 2 of "Rotating keys" in docs/governance.md."""
    directory, flags = devnet.get_path(index, ""), []
    require(run_offline("keygen", "rotate", "--output", "new-keys.json", "payment", directory=directory).returncode == 0, "keygen rotate failed")
    restart_node(devnet, index)
    if secondary_index is not None:
        subprocess.run(["cp", "-a", directory / "keys/rotated", devnet.get_path(secondary_index, "keys")], check=True)
        restart_node(devnet, secondary_index)
        (directory / "secondary-state.json").write_text(devnet.run_command(secondary_index, "governance", "list", "--json").stdout)
        flags = ["--other-node-state", directory / "secondary-state.json"]
    require_governance(devnet, index, "update", "--keys", directory / "new-keys.json", *flags)


@contextmanager
def start_faulty_devnet(node_count: int, faults: list[Json], *flags: object) -> Iterator[Devnet]:
    with tempfile.NamedTemporaryFile("w") as faults_file:
        json.dump(faults, faults_file)
        faults_file.flush()
        with start_devnet(node_count, "--faults", faults_file.name, *flags, is_lab=True) as devnet:
            yield devnet


def encode_uint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_uint(value >> 7)


def encode_bytes(value: bytes) -> bytes:
    return encode_uint(len(value)) + value


def encode_operation(member: int, operation_id: str, expires_at_s: float, creditor: int, amount: int, kind: int = 1, account: bytes = b"usd",
                     currency: bytes = b"USD", memo: bytes = b"", extensions: dict[int, bytes] | None = None) -> bytes:
    """Encode an operation without a payload, as in docs/signing.md. amount is in minor units."""
    encoded = (encode_uint(kind + (64 if extensions else 0)) + encode_uint(member) + uuid.UUID(operation_id).bytes + encode_uint(round(expires_at_s * 1000))
               + encode_bytes(account) + encode_uint(creditor) + encode_bytes(account) + encode_uint(amount) + currency + encode_bytes(memo))
    if extensions:
        encoded += encode_bytes(b"".join(encode_uint(tag) + encode_bytes(value) for tag, value in sorted(extensions.items())))
    return encoded


def sign_batch(key_file: Path, network: Json, operations: list[bytes]) -> Json:
    """Return the body of POST /v1/batches. network is the response of GET /v1/network."""
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat, load_pem_private_key

    key = load_pem_private_key(key_file.read_bytes(), None)
    header = (key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw) + encode_uint(network["reference"]["slot"])
              + bytes.fromhex(network["reference"]["block"]) + encode_uint(len(operations)))
    digest = hashlib.sha256(header + b"".join(hashlib.sha256(operation).digest() for operation in operations)).digest()
    signature = key.sign(b"lindqvist/batch\0" + bytes.fromhex(network["genesis_hash"]) + digest)
    return {"batch": base64.b64encode(header + b"".join(operations) + signature).decode()}


def start_http_proxy(handle_request: Callable[[str, bytes | None], tuple[int, object]]) -> str:
    """Serve the status and JSON body that handle_request returns for a path and a request body. Return the URL."""
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = handle_request(self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))) or None)
            content = body if isinstance(body, bytes) else json.dumps(body).encode()
            with suppress(OSError):
                self.send_response(status or 502)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

        do_POST = do_GET

        def log_message(self, *_: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def compute_checksum(seed: int, data: bytes) -> bytes:
    """Return the CRC-32C of the node's files, as durablefile.ComputeChecksum computes it."""
    crc = (seed + 1) ^ 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return (crc ^ 0xFFFFFFFF).to_bytes(4, "little")


def expire_transfer(devnet: Devnet, index: int) -> tuple[Json, Json]:
    """Return a transfer, without its expires_at, and its `expired` state."""
    for _ in range(30):  # A lifetime of 10 ms usually ends before the next block.
        transfer = create_transfer(1, "500.00")
        state = devnet.submit_transfer(index, transfer | {"expires_at": format_time(time.time() + 0.01)})[1]
        if state.get("status") == "expired":
            return transfer, state
    require(False, "no transfer expired")


def send_transfers_until(devnet: Devnet, predicate: Callable[[], object], timeout_s: float = 120) -> None:
    """Send two transfers per second from node 0, so that the duplicate window and the pruning advance."""
    def send_and_check() -> object:
        devnet.send_request(0, "/v1/transfers", create_transfer(2))
        time.sleep(0.3)
        return predicate()
    require(wait_until(send_and_check, timeout_s), f"the condition of send_transfers_until is false after {timeout_s} s")
