"""The workload and the rules for approvals, declines and descendant tokens (H5, H7, H8, H24, H27)."""

import random
import re
import threading
import time
from collections import defaultdict

from cluster import format_member, format_time, parse_time

THRESHOLD_CENTS, DAILY_CENTS = 500, 30000
INFINITY = float("inf")


def create_token(recorder, member, name, scopes, parent=None, **fields):
    from recorder import create_id
    serial = create_id()
    code, response = recorder.send_request("token", recorder.choose_own_node(member), "/v1/tokens", {"name": name, "scopes": scopes, **fields}, timeout_s=20, token=parent, member=member, serial=serial)
    return {"serial": serial, "secret": response["token"], "name": name} if code == 200 else None


def revoke_token(recorder, member, name):
    deadline = time.time() + 12
    while time.time() < deadline:
        if recorder.send_request("revocation", recorder.choose_own_node(member), f"/v1/tokens/{name}", method="DELETE", timeout_s=20, member=member, name=name)[0] in (200, 404):
            return
        time.sleep(0.5)


def pay_with_approval(recorder, member, payer, approver):
    from recorder import create_amount, remove_fields
    body, debtor = remove_fields(recorder.create_transfer(), "settle_by") | {"debit_account": "usd", "credit_account": random.choice(["usd", "gate"])}, member
    is_offer = random.random() < 0.25
    if is_offer:
        debtor = random.choice([other for other in recorder.cluster.members_by_load[:4] if other != member])
        body |= {"creditor": format_member(member), "credit_account": "usd", "expires_at": format_time(time.time() + 25)}
        leg = {"debit_account": "eur", "credit_account": "eur", "amount": create_amount(), "currency": "EUR"}

    def send_payment(body):
        node = recorder.choose_own_node(member)
        if not is_offer:
            return recorder.submit_operations(node, "transfers", [body], random.choice(["single", "single", "bulk", "concurrent"]), random.choice(["", "", "?wait=reserved&timeout=4s"]), token=payer)[0]
        code, response = recorder.send_request("offer", node, "/v1/exchanges/counter-legs", body | {"debtor": format_member(debtor), "counter_leg": leg}, token=payer, member=member)
        if code == 200:
            threading.Timer(random.choice([0, 1, 4, 9]), lambda: recorder.is_loading and recorder.submit_operations(recorder.choose_own_node(debtor), "exchanges", [body | {"counter_leg": response}])).start()
        return response

    def decide_approval(status):
        recorder.send_request("decision", recorder.choose_own_node(member), f"/v1/approvals/{match[0]}", {"status": status}, timeout_s=15, token=approver, member=member, debtor=debtor, id=body["id"], content=body)

    result = send_payment(body)
    if result.get("code") != "approval_required" or not (match := re.search("[0-9a-f]{64}", result["detail"])):
        return
    recorder.eventful_keys.add((debtor, body["id"]))
    for step in random.choice(["ap", "ap", "app", "apd", "aDp", "aDp", "adp", "dp", "dap", "Adp", "p", "ac", "apdp"]):
        time.sleep(random.choice([0, 0, 0, 0.2, 1]))
        if step in "pc":
            send_payment(body | ({"memo": "other memo"} if step == "c" else {}))
        elif step.islower():
            decide_approval("approved" if step == "a" else "declined")
        else:
            threading.Thread(target=decide_approval, args=["approved" if step == "A" else "declined"], daemon=True).start()


def use_approvals(recorder, member):
    """Create a payer and an approver, each perhaps through a parent, and revoke one of those while they are in use."""
    suffix, scopes = f"{random.getrandbits(32):08x}", ["read", "read_memos"]
    payer_parent, approver_parent = (create_token(recorder, member, f"{scope}-parent-{suffix}", scopes + [scope, "operate"]) if random.random() < 0.6 else None for scope in ("submit", "approve"))
    limits = [{"currency": currency, "approval_threshold": f"{THRESHOLD_CENTS / 100:.2f}", "daily": f"{DAILY_CENTS / 100:.2f}"} for currency in ("USD", "EUR")]
    payer, approver = create_token(recorder, member, f"payer-{suffix}", scopes + ["submit"], payer_parent, limits=limits), create_token(recorder, member, f"approver-{suffix}", scopes + ["approve"], approver_parent)
    if not payer or not approver:
        return time.sleep(1)
    is_done = threading.Event()

    def send_payments():
        while recorder.is_loading and not is_done.is_set():
            pay_with_approval(recorder, member, payer, approver)
            time.sleep(0.15)

    threads = [threading.Thread(target=send_payments, daemon=True) for _ in range(4)]
    for thread in threads:
        thread.start()
    time.sleep(random.uniform(2, 7))
    revoke_token(recorder, member, random.choice([token for token in (payer, approver, approver, payer_parent, approver_parent) if token])["name"])
    time.sleep(2)
    is_done.set()
    for thread in threads:
        thread.join()


def check_approvals(checker, tokens, revoked_times):
    from model import parse_cents
    model, decisions, spent_cents = checker.model, defaultdict(list), defaultdict(int)
    for record in checker.records_by_kind["decision"]:
        decisions[format_member(record["debtor"]), record["id"]].append(record)
    for entry in model.entries:
        key, decision = (entry["debtor"], entry["id"]), model.decisions.get(entry["position"])
        if entry["status"] not in ("final", "reserved") or entry["type"] not in ("transfer", "exchange"):
            continue
        is_settled, unix_s = entry["status"] == "final" or (decision or {}).get("type") == "acceptance", parse_time((decision or entry)["time"])

        def check_rule(promises, rule, holds):
            checker.check(promises, rule, holds, *([] if holds else [checker.describe_life_cycle(key), str([(checker.summarize_record(record), record["body"], record["response"].get("detail")) for record in decisions[key]]),
                                                                    str([(tokens[other]["body"]["name"], revoked_times[other] - checker.setup["start_time"]) for other in involved]), unix_s - checker.setup["start_time"]]))

        for serials, leg in ({cause.record["token"] for cause in entry.get("causes", [])}, entry), *[({offer["token"] for offer in checker.find_offers(entry)}, entry.get("counter_leg"))] * (entry["type"] == "exchange"):
            if len(serials) != 1 or not (serial := next(iter(serials))):
                continue
            involved = [serial]
            if is_settled:
                check_rule("H24", "nothing-settles-after-its-token-is-revoked", unix_s <= revoked_times[serial])
            if not tokens[serial]["body"]["name"].startswith("payer-"):
                continue
            spent_cents[serial, leg["currency"]] += parse_cents(leg["amount"]) * is_settled
            if parse_cents(leg["amount"]) > THRESHOLD_CENTS:
                approvals = [record for record in decisions[key] if record["body"]["status"] == "approved" and not 400 <= record["code"] < 500 and record["start"] < unix_s + 21]
                involved += [record["token"] for record in approvals]
                check_rule("H7", "large-payment-has-an-approval", approvals)
                if approvals and entry["type"] == "transfer":
                    check_rule("H8", "approval-covers-the-content", any(cause.request == approvals[0]["content"] for cause in entry["causes"]) and not any(
                        other.result.get("memo") == "other memo" and other.result.get("position") == entry["position"] for other in checker.observations[key]))
                check_rule("H27", "declined-payment-is-not-made", not any(record["body"]["status"] == "declined" and record["code"] == 200 for record in decisions[key]))
                if approvals and is_settled:
                    check_rule("H24", "nothing-settles-after-its-approver-is-revoked", any(unix_s <= revoked_times[record["token"]] for record in approvals))
    for (serial, currency), cents in spent_cents.items():
        checker.check("H5 H10", "approved-payments-are-within-the-daily-limit", cents <= DAILY_CENTS, tokens[serial], currency, cents)
    for key, records in decisions.items():
        for record in records:
            if record["code"] == 200:
                checker.check("H27", "decision-response-has-its-status", record["response"]["status"] == record["body"]["status"], checker.summarize_record(record), record["body"], record["response"])
