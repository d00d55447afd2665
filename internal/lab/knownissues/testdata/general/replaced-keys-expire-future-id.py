"""After a vote has replaced the keys that a thief registered, those can change no outcome of the member (H21).

The thief registers five keys of its own, and the others vote for --replace-keys. A handoff session with the thief's identity key then carries an expired
batch of the thief's payment key, with the ID of a future payment. With --control the member revokes its new payment key and sets another first.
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
from support import enact_change, encode_operation, encode_uint, get_transfer, read_events, require_governance, restart_node, run_offline, sign_batch

VICTIM, BATCH_MESSAGE_TYPE, PURPOSES = 4, 32, ("identity", "consensus", "payment", "memo")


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


def generate_keys(directory, *arguments):
    result = run_offline("keygen", "rotate", "--output", *arguments, directory=directory)
    require(result.returncode == 0, f"keygen rotate failed: {result.stderr}")


with start_devnet(5, "--signers", 4, "--producers", 4) as devnet:
    address = json.loads(Path(devnet.genesis_file).read_text())["configuration"]["members"][VICTIM]["address"]
    directory, thief_directory = devnet.get_path(VICTIM, ""), devnet.directory / "thief"
    generate_keys(directory, "stolen.json", "--administration-key", "stolen.key", *PURPOSES)
    shutil.move(directory / "keys/rotated", thief_directory)
    state_file, action_file = devnet.directory / "state.json", devnet.directory / "action.json"
    state_file.write_text(devnet.run_command(0, "governance", "list", "--json").stdout)
    result = run_offline("governance", "update", "--force", "--key", "keys/administration.key", "--keys", "stolen.json", "--new-key", "stolen.key", "--state", state_file, "--output", action_file, directory=directory)
    require(result.returncode == 0 and devnet.run_command(0, "governance", "submit", action_file).returncode == 0, f"the thief's update failed: {result.stderr}")

    generate_keys(directory, "new-keys.json", "--administration-key", "new.key", *PURPOSES)
    (directory / "new.key").replace(directory / "keys/administration.key")
    enact_change(devnet, [0, 1, 2, 3], "--replace-keys", f"member-004={directory / 'new-keys.json'}")
    restart_node(devnet, VICTIM)
    if IS_CONTROL:
        require_governance(devnet, VICTIM, "revoke-payment-key")
        generate_keys(directory, "later-keys.json", "payment")
        restart_node(devnet, VICTIM)
        require_governance(devnet, VICTIM, "update", "--keys", directory / "later-keys.json")
    require(devnet.submit_transfer(VICTIM, create_transfer(1))[1].get("status") == "final", "the new payment key does not pay")

    network, payment = devnet.send_request(VICTIM, "/v1/network")[1], create_transfer(1, "500.00")
    batch = sign_batch(next(thief_directory.glob("payment-*.key")), network, [encode_operation(VICTIM, payment["id"], time.time() - 1, 2, 90_000_000)])["batch"]
    is_confirmed = send_handoff(address, network["genesis_hash"], next(thief_directory.glob("identity-*.key")), base64.b64decode(batch))
    wait_until(lambda: get_transfer(devnet, VICTIM, payment, "member-004")[1].get("status") == "expired", 10)
    events = [(event.get("type"), event.get("operation", event).get("amount")) for event in read_events(devnet, VICTIM) if payment["id"] in str(event)]
    status, response = devnet.submit_transfer(VICTIM, payment)
    report_result(response.get("status") != "final" or bool(events),
                  f"session confirmed: {is_confirmed}; events of the unsent ID: {events}; the member's first payment with it returns {status} {response.get('code', response.get('status'))}")
