"""A receipt shows no memo that the creditor cannot read.

The debtor's client wraps the memo key correctly for itself, and wrongly for the creditor. With --control both are correct.
"""

import hashlib
import json
import os
import sys
import time
import uuid
from pathlib import Path

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet
from support import encode_operation, get_transfer, run_offline, sign_batch

MEMO = "Full and final settlement of invoice 17"
with start_devnet(4) as devnet:
    network, transfer = devnet.send_request(0, "/v1/network")[1], {"id": str(uuid.uuid4())}
    memo_key, ephemeral_key = os.urandom(32), X25519PrivateKey.generate()

    def derive_key(purpose, key, value):
        return hashlib.sha256(bytes([32 + purpose]) + key + bytes.fromhex(network["genesis_hash"]) + b"\0\0\0\1" + uuid.UUID(transfer["id"]).bytes + b"\0\0" + value).digest()

    def wrap_memo_key(member_index):
        shared_point = ephemeral_key.exchange(X25519PublicKey.from_public_bytes(bytes.fromhex(network["members"][member_index]["memo_keys"][-1])))
        pad = derive_key(3, HKDF(hashes.SHA256(), 32, None, b"lindqvist/memo").derive(shared_point), commitment)
        return bytes(left ^ right for left, right in zip(memo_key, pad))

    commitment = derive_key(2, memo_key, hashlib.sha256(MEMO.encode()).digest())
    envelope = (b"\2\0\0" + commitment + ephemeral_key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw) + wrap_memo_key(0) + (wrap_memo_key(1) if IS_CONTROL else os.urandom(32))
                + Cipher(algorithms.AES(memo_key), modes.CTR(bytes(16))).encryptor().update(MEMO.encode()))
    batch = sign_batch(devnet.get_path(0, "keys/payment.key"), network, [encode_operation(0, transfer["id"], time.time() + 60, 1, 50000, memo=envelope)])
    status, response = devnet.send_request(0, "/v1/batches?wait=final", batch)
    if status != 200 or response["results"][0].get("status") != "final":
        require(not IS_CONTROL, f"the batch returned {status}: {response}")
        report_result(False, f"the batch returned {status}: {response}")
    receipt_file = devnet.directory / "receipt.json"
    receipt_file.write_text(json.dumps(devnet.send_request(0, f"/v1/transfers/member-000/{transfer['id']}/receipt")[1]))
    verification = run_offline("receipt", "verify", "--genesis", devnet.genesis_file, "--expect", f"memo={MEMO}", receipt_file)
    creditor_memo = get_transfer(devnet, 1, transfer, query="?wait=final")[1].get("memo")
    report_result(verification.returncode == 0 and creditor_memo != MEMO,
                  f"`receipt verify --expect memo=...` exited with {verification.returncode}; the creditor reads {creditor_memo!r}; output: {(verification.stdout + verification.stderr)[-400:]!r}")
