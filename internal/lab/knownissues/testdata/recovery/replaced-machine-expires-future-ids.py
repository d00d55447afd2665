"""After its keys are revoked and replaced, a machine can change no outcome of its former member (H21; docs/runbook.md, "A compromised machine").

On protocol version 3, the member revokes its payment key, gives the secondary's number to a new node, and rotates the payment key. A handoff session with the
old machine's keys then carries an expired batch that no node ever accepted, with the ID of a future payment. --control uses an identity key that was never registered.
Needs the Python package `cryptography`.
"""

import base64
import json
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet, wait_until
from support import encode_operation, encode_uint, get_transfer, read_events, require_governance, restart_node, run_offline, sign_batch

PRIMARY, SECONDARY, BATCH_MESSAGE_TYPE = 0, 4, 32


def send_handoff(address, genesis_hash, key_file, batch):
    certificate_file = key_file.with_suffix(".crt")
    subprocess.run(["openssl", "req", "-x509", "-key", key_file, "-subj", "/CN=node", "-out", certificate_file], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate_file, key_file)
    context.set_alpn_protocols([f"lindqvist/handoff/{genesis_hash}"])
    payload, (host, port) = encode_uint(0) + encode_uint(1) + batch, address.split(":")
    with suppress(OSError), context.wrap_socket(socket.create_connection((host, int(port)), 5)) as session:
        is_confirmed = session.recv(1) == b"\0"
        session.sendall(struct.pack(">BI", BATCH_MESSAGE_TYPE, len(payload)) + payload)
        time.sleep(0.5)
        return is_confirmed
    return False


with start_devnet(4, "--secondaries", 1, "--protocol-version", 3, is_lab=True) as devnet:
    members = json.loads(Path(devnet.genesis_file).read_text())["configuration"]["members"]
    devnet.stop_node(SECONDARY)
    old_keys, directory = devnet.get_path(SECONDARY, "keys"), devnet.directory / "replacement"
    require_governance(devnet, PRIMARY, "revoke-payment-key")
    directory.mkdir()
    shutil.copy(devnet.genesis_file, directory)
    require(run_offline("keygen", "secondary", "--member", "member-000", "--address", members[SECONDARY]["address"], directory=directory).returncode == 0, "keygen secondary failed")
    require_governance(devnet, PRIMARY, "update", "--keys", directory / "secondary.json")
    require_governance(devnet, PRIMARY, "remove-secondary", 1)  # The rotation then needs no second running node.
    require(run_offline("keygen", "rotate", "--output", "new-keys.json", "payment", directory=devnet.get_path(PRIMARY, "")).returncode == 0, "keygen rotate failed")
    restart_node(devnet, PRIMARY)
    require_governance(devnet, PRIMARY, "update", "--keys", devnet.get_path(PRIMARY, "new-keys.json"))
    require(devnet.submit_transfer(PRIMARY, create_transfer(1))[1].get("status") == "final", "the new payment key does not pay")

    network, payment, key_file = devnet.send_request(PRIMARY, "/v1/network")[1], create_transfer(1, "500.00"), old_keys / "identity.key"
    if IS_CONTROL:
        subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", key_file], check=True)
    batch = sign_batch(old_keys / "payment.key", network, [encode_operation(0, payment["id"], time.time() - 1, 2, 90_000_000)])["batch"]
    is_confirmed = send_handoff(members[PRIMARY]["address"], network["genesis_hash"], key_file, base64.b64decode(batch))
    wait_until(lambda: get_transfer(devnet, PRIMARY, payment)[1].get("status") == "expired", 10)
    events = [(event.get("type"), event.get("operation", event).get("amount")) for event in read_events(devnet, PRIMARY) if payment["id"] in str(event)]
    status, response = devnet.submit_transfer(PRIMARY, payment)
    report_result(response.get("status") != "final" or bool(events),
                  f"session confirmed: {is_confirmed}; events of the unsent ID: {events}; the member's first payment with it returns {status} {response.get('code', response.get('status'))} {response.get('detail', '')}")
