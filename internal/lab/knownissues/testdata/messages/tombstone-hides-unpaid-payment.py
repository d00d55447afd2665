"""A retry that a token's limit refuses leaves only a tombstone, which hides the rejected payment. With --control, there is no retry."""
from support import *
from messages import *

with start_devnet(4) as devnet:
    require(devnet.run_command(0, "account", "open", "empty", "--currency", "USD").returncode == 0, "account open failed")
    token = json.loads(devnet.run_command(0, "token", "create", "gateway", "--json", "--scopes", "read,read_memos,submit", "--daily", "USD=500").stdout)["token"]
    def submit_message(message, query):
        status, body = devnet.send_request(0, f"/v1/iso20022?wait=final&{query}", message.encode(), token=token, content_type="application/xml")
        print(query, status, find_values(str(body), "TxSts") or body)
        return find_values(str(body), "TxSts")
    require(submit_message(build_transfer_message([build_transaction("RENT", "100.00")], "M1"), "reference=january") == ["ACSC"], "january is not paid")
    february = build_transfer_message([build_transaction("RENT", "300.00")], "M2")
    require(submit_message(february, "reference=february&debit_account=empty") == ["RJCT"], "february is not rejected")
    if not IS_CONTROL:
        submit_message(february, "reference=february&debit_account=empty&retry_rejected=true")
    failures = []
    for path in ("transfers/search?reference=RENT", "transfers?status=rejected"):
        rows = [(row["status"], row["amount"], row["debit_account"]) for row in devnet.send_request(0, "/v1/" + path)[1]["transfers"]]
        print(path, rows)
        if ("rejected", "300.00", "empty") not in rows:
            failures.append(f"{path} lacks the unpaid 300.00 USD")
    submit_message(build_recall_message("RENT"), "timeout=10s")
    failures += [f"the ambiguous camt.056 recalled the payment of {entry['amount']} USD" for entry in devnet.read_ledger(0) if entry["type"] == "recall" and entry["status"] == "final"]
    report_result(bool(failures), "; ".join(failures) or "the unpaid payment is listed, and the recall was refused")
