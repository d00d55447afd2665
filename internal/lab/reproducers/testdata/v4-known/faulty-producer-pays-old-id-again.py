"""D3, F18, S1: a repeat never pays twice, at any node and at any age.

A client pays with an undated ID, and signs it again after the duplicate window, together with a new dated ID. The creditor is a faulty producer, and puts that batch into
its own blocks. The new ID shows that the batch has executed. With --version-4 the ledger runs that protocol version, on which the bug remains.
That needs LINDQVIST_RELEASES. The script needs the package cryptography.
"""

import base64
import hashlib
import uuid

from cryptography.hazmat.primitives.serialization import load_pem_private_key
from known_support import *

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "v4-producer"))
from faulty_producer import build_faulty_producer, start_faulty_producer  # noqa: E402

DEBTOR, CREDITOR, AMOUNT_CENTS = 0, 1, 500_000


def encode_uint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_uint(value >> 7)


def sign_batch(devnet: Devnet, operation_ids: list[str]) -> bytes:
    network, key = devnet.send_request(DEBTOR, "/v1/network")[1], load_pem_private_key(devnet.get_path(DEBTOR, "keys/payment.key").read_bytes(), None)
    fields = encode_uint(int(time.time() * 1000) + 25_000) + b"\x03usd" + encode_uint(CREDITOR) + b"\x03usd" + encode_uint(AMOUNT_CENTS) + b"USD\0"
    operations = [b"\x01" + encode_uint(DEBTOR) + uuid.UUID(operation_id).bytes + fields for operation_id in operation_ids]
    header = key.public_key().public_bytes_raw() + encode_uint(network["reference"]["slot"]) + bytes.fromhex(network["reference"]["block"]) + encode_uint(len(operations))
    digest = hashlib.sha256(header + b"".join(hashlib.sha256(operation).digest() for operation in operations)).digest()
    return header + b"".join(operations) + key.sign(b"lindqvist/batch\0" + bytes.fromhex(network["genesis_hash"]) + digest)


def pay_at_own_node(devnet: Devnet, operation_id: str) -> None:
    response = devnet.send_request(DEBTOR, "/v1/batches?wait=final", {"batch": base64.b64encode(sign_batch(devnet, [operation_id])).decode()})[1]
    require(response.get("results", [{}])[0].get("status") == "final", f"the debtor's node responds with {response}")


with create_workspace() as workspace, build_faulty_producer() as binary:
    devnet = found_ledger(workspace, "ledger", 4, 4, SHORT_DURATIONS, binary="--version-4" in sys.argv and os.environ["LINDQVIST_RELEASES"] + "/0.4.0/bin/lindqvist" or None)
    old_id = str(uuid.uuid4())
    pay_at_own_node(devnet, old_id)
    with send_background_transfers(devnet, 2, 3):
        trigger_file = start_faulty_producer(binary, devnet, CREDITOR, "-mode", "old-id")
        time.sleep(SHORT_DURATIONS["duplicate_window_ms"] / 1000 + 10)
        pay_at_own_node(devnet, str(uuid.uuid4()))
        new_id, staged_file = create_dated_id(), trigger_file.with_suffix(".new")
        staged_file.write_bytes(sign_batch(devnet, [old_id, new_id]))
        staged_file.rename(trigger_file)
        require(IS_CONTROL or wait_until(lambda: look_up_transfer(devnet, DEBTOR, new_id)[1].get("status") == "final", 20), "the batch did not execute")
    positions = [entry["position"] for entry in devnet.read_ledger(DEBTOR) if entry.get("id") == old_id]
    report_result(len(positions) > 1, f"the old ID has entries at the positions {positions}")
