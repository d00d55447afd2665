"""After the revocation of a compromised API token, nothing that the thief has obtained with it debits the member.

The token gets a signed counter leg and is revoked. Another member then uses the leg. With --control the member also revokes its payment key.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet
from support import create_token, format_time, get_balance, require_governance

with start_devnet(4) as devnet:
    token, exchange = create_token(devnet, 0, "payroll", ["read", "submit"]), create_transfer(0, "0.01", expires_at=format_time(time.time() + 3000))
    terms = {"debit_account": "eur", "credit_account": "eur", "amount": "900000.00", "currency": "EUR"}
    status, leg = devnet.send_request(0, "/v1/exchanges/counter-legs", exchange | {"debtor": "member-001", "counter_leg": terms}, token=token)
    require(status == 200, f"the counter leg returned {status}: {leg}")
    require(devnet.run_command(0, "token", "revoke", "payroll").returncode == 0, "token revoke failed")
    if IS_CONTROL:
        require_governance(devnet, 0, "revoke-payment-key")
    time.sleep(13)
    balance_before = get_balance(devnet, 1, "member-000/eur")
    response = devnet.send_request(1, "/v1/exchanges?wait=final", exchange | {"counter_leg": leg})[1]
    report_result(response.get("status") == "final", f"13 s after the revocation, the exchange is {response.get('status')}; the balance was {balance_before} and is {get_balance(devnet, 1, 'member-000/eur')}")
