"""G2, G4, G21: a row that lacked funds is paid once, also if 0.2.0 (LINDQVIST_PREVIOUS_BIN) and this build each retry it.

The secondary is upgraded first. The primary, on 0.2.0, accepts the retry and fails before any peer has it. The retry is repeated at the secondary,
and the primary returns, upgraded. Each node gets the command of its own release; with --http both get a pacs.008 over HTTP instead.
With --control everything runs this build, and with --no-upgrade everything runs 0.2.0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import *  # noqa: E402,F403
from messages import build_transaction, build_transfer_message, find_values, send_message  # noqa: E402

PRIMARY, SECONDARY, PEERS = 0, 4, (1, 2, 3)
old_directory = os.environ["LINDQVIST_BIN" if IS_CONTROL else "LINDQVIST_PREVIOUS_BIN"]
new_directory = old_directory if "--no-upgrade" in sys.argv else os.environ["LINDQVIST_BIN"]
os.environ["LINDQVIST_BIN"] = old_directory
with start_devnet(4, "--secondaries", 1) as devnet:
    def start_upgraded_node(index):
        devnet.start_node(index, [str(Path(new_directory, "lindqvist")), *devnet.nodes[index]["command"][1:]])

    def send_payroll(index, program_directory, is_retry, should_wait=True):
        """Return the status of the only payment."""
        if "--http" in sys.argv:
            query = "reference=payroll" + "&retry_rejected=true" * is_retry + ("&wait=final" if should_wait else "")
            body = send_message(devnet, index, build_transfer_message([build_transaction("E1", "777.00")]), query)[1]
            return {"ACSC": "final", "RJCT": "rejected", "ACTC": "pending", "PDNG": "tentative"}.get("".join(find_values(body, "TxSts")), body)
        os.environ["LINDQVIST_BIN"] = program_directory
        run = devnet.run_command(index, "transfer", "--file", payment_file, "--reference", "payroll", "--json", *["--retry-rejected"] * is_retry, *["--no-wait"] * (not should_wait))
        return json.loads(run.stdout)["results"][0]["status"] if run.stdout else run.stderr

    devnet.stop_node(SECONDARY, signal.SIGTERM)
    start_upgraded_node(SECONDARY)
    require(devnet.wait_until_ready(SECONDARY), "the secondary is not ready")
    payment_file = devnet.directory / "payroll.csv"
    payment_file.write_text("debit_account,creditor,credit_account,amount,currency\nusd,member-001,usd,777.00,USD\n")
    balance = devnet.send_request(PRIMARY, "/v1/accounts/member-000/usd")[1]["balance"]
    require(devnet.submit_transfer(PRIMARY, create_transfer(2, balance))[1].get("status") == "final", "the account was not emptied")
    require(send_payroll(PRIMARY, old_directory, False) == "rejected", "the row did not lack funds")
    require(devnet.submit_transfer(2, create_transfer(0, "5000.00"))[1].get("status") == "final", "the account was not funded")
    time.sleep(1)

    for index in (*PEERS, SECONDARY):
        devnet.signal_node(index, signal.SIGSTOP)
    first_status = send_payroll(PRIMARY, old_directory, True, should_wait=False)
    require(first_status in ("pending", "tentative"), f"the primary did not accept the retry: {first_status}")
    for index in (PRIMARY, *PEERS, SECONDARY):  # The peers lose what their sockets hold.
        devnet.stop_node(index)
    for index in PEERS:
        devnet.start_node(index)
    start_upgraded_node(SECONDARY)
    require(all(devnet.wait_until_ready(index) for index in (*PEERS, SECONDARY)), "the other nodes are not ready")
    second_status = send_payroll(SECONDARY, new_directory, True)
    start_upgraded_node(PRIMARY)
    require(devnet.wait_until_ready(PRIMARY), "the primary is not ready")

    def list_payments():
        return [entry["id"] for entry in devnet.read_ledger(1) if entry.get("amount") == "777.00" and entry["status"] == "final"]

    wait_until(lambda: len(list_payments()) > 1, 12)
    require(list_payments(), f"the row was not paid; the secondary reported {second_status}")
    report_result(len(list_payments()) > 1, f"the retry was {first_status} at the primary and {second_status} at the secondary; the row was paid as {list_payments()}")
