"""Client workloads. They assert nothing: checker.py judges the record."""

import base64
import hashlib
import http.client
import json
import random
import threading
import time
import traceback
import uuid
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from approvals import use_approvals
from cluster import OPENING_BALANCES, format_member, format_time, parse_time, wait_until

try:
    from cryptography.hazmat.primitives.serialization import load_pem_private_key
except ImportError:  # The run then has no client-signed batches.
    load_pem_private_key = None

TERMINAL_STATUSES = ("final", "rejected", "expired")
TOKEN_DAILY_LIMIT, TOKEN_PAYMENT_LIMIT = "400.00", "14.00"
WAIT_QUERIES = ["", "?wait=final&timeout=4s", "?wait=final&timeout=4s", "?wait=reserved&timeout=4s"]


def create_dated_id(unix_s):
    return str(uuid.UUID(int=round(unix_s * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)))


def create_id():
    return str(uuid.uuid4()) if random.random() < 0.4 else create_dated_id(time.time() - random.choice([0] * 9 + [7200]))


def remove_fields(body, *names):
    return {name: value for name, value in body.items() if name not in names}


def get_status(result):
    return result.get("status") if isinstance(result.get("status"), str) else None


def create_amount(max_cents=1500):
    return f"{random.randint(1, max_cents) / 100:.2f}"


def create_memo():
    """The longest memo has the maximum of 2,048 bytes."""
    return f"memo {create_id()[-12:-4]} é" + "x" * random.choices([0, 300, 2032], [20, 2, 1])[0]


def encode_uint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_uint(value >> 7)


def encode_bytes(value):
    return encode_uint(len(value)) + value


def list_results(response, item_count):
    """Return one operation, problem or {} for each item of a single, bulk or concurrent request."""
    if "results" in response:
        return [result.get("error", result) for result in response["results"]]
    if "lines" in response:
        results = {line["index"]: next(value for name, value in line.items() if name != "index") for line in response["lines"]}
        return [results.get(index, {}) for index in range(item_count)]
    return [response] * item_count


class Recorder:
    def __init__(self, cluster):
        self.cluster, self.send_request = cluster, cluster.send_request
        self.is_loading = self.is_streaming = True
        self.is_version_4 = cluster.options.genesis_version >= 4
        self.max_lifetime_s = json.loads(open(cluster.devnet.genesis_file).read())["timing"]["max_lifetime_ms"] / 1000
        self.tokens, self.max_ledger_size = defaultdict(list), 0
        self.suspended_members, self.removed_nodes = ([1] + [cluster.member_count - 1] * ("remove" not in cluster.options.governance)) * ("suspend" in cluster.options.governance), []
        self.retired_nodes, self.avoided_nodes = [], []
        self.proposal_lock = threading.Lock()
        self.recent_keys, self.final_transfers, self.acknowledged_keys, self.eventful_keys = deque(maxlen=300), deque(maxlen=400), set(), set()
        self.old_operations, self.incoming_transfers = [], defaultdict(dict)

    def choose_member(self):
        return self.cluster.members_by_load[min(int(random.expovariate(0.45)), self.cluster.member_count - 1)]

    def choose_own_node(self, member):
        return random.choice([node for node in self.cluster.list_nodes(member) if node not in self.avoided_nodes])

    def choose_any_node(self):
        return random.randrange(self.cluster.node_count)

    def choose_token(self, member, probability=0.3):
        """Return one of member's last two tokens, which may be revoked, or None for the root token."""
        return random.choice(self.tokens[member][-2:] + self.tokens[member][-1:] * 3) if self.tokens[member] and random.random() < probability else None

    def create_expiry(self):
        return format_time(time.time() + random.choice([0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 2, 5, 12]))

    def create_transfer(self):
        transfer = {"id": create_id(), "debit_account": random.choice(["usd", "usd", "low", "low", "low", "gate", "toggle"]), "creditor": format_member(self.choose_member()),
                    "credit_account": random.choice(["usd", "usd", "usd", "usd", "low", "gate", "toggle"]), "amount": create_amount(), "currency": "USD"}
        if random.random() < 0.03:
            transfer[random.choice(["debit_account", "credit_account"])] = random.choice(["eur", f"new-{random.randrange(30)}"])
        if random.random() < 0.8:
            transfer["memo"] = create_memo()
        if random.random() < 0.1:
            transfer["label"] = "label".ljust(64, "x")
        if self.is_version_4 and random.random() < (0.5 if transfer["credit_account"] == "gate" else 0.08):
            transfer["settle_by"] = format_time(time.time() + random.choice([0.3, 0.6, 1, 1.5, 2, 3, 6, 15]))
        return transfer

    def submit_operations(self, node, resource, items, mode="single", query=None, **context):
        query = random.choice(WAIT_QUERIES) if query is None else query
        path, body = (f"/v1/{resource}", items[0]) if mode == "single" else (f"/v1/{resource}/{mode}", {resource: items})
        member = self.cluster.get_member(node)
        code, response = self.send_request("submit", node, path + query, body, resource=resource, mode=mode, member=member, **context)
        results = list_results(response, len(items))
        for item, result in zip(items, results):
            self.recent_keys.append((member, item["id"]))
            if isinstance(result.get("status"), str):
                self.acknowledged_keys.add((node, member, item["id"], result["status"] in TERMINAL_STATUSES))
            if result.get("status") == "final" and resource == "transfers" and not item["debit_account"].startswith("order-"):
                self.final_transfers.append(result)
            if result.get("status") == "final":
                self.max_ledger_size = max(self.max_ledger_size, result["position"] + 1)
            if result.get("status") in ("final", "reserved") and resource == "transfers" and not item["debit_account"].startswith("order-"):
                self.incoming_transfers[int(item["creditor"][-3:])][member, item["id"]] = result["status"]
        if code == 0 or code >= 429:
            time.sleep(0.25)
        return results

    def look_up(self, node, member, operation_id, **query):
        return self.send_request("lookup", node, f"/v1/transfers/{format_member(member)}/{operation_id}?{urlencode(query)}", member=member, id=operation_id, query=query)[1]

    def run_life_cycle(self, member, resource, body, token=None):
        """Send one ID, and follow it with repeats, look-ups, cancellations and retries at any node of member."""
        self.eventful_keys.add((member, body["id"]))
        if random.random() < 0.35 and "expires_at" not in body and "settle_by" not in body:
            body = body | {"expires_at": self.create_expiry()}
        bodies, result, cancels = [body], {}, random.random() < 0.2
        modes = ["single", "single", "bulk", "concurrent"] if resource in ("transfers", "acceptances", "refusals") else ["single"]
        node = None  # The first step selects one.
        for step in range(random.randint(2, 8)):
            time.sleep(random.uniform(0, 0.7) if step and random.random() < 0.2 else 0)
            node, draw, status = node if step and random.random() < 0.5 else self.choose_own_node(member), random.random(), result.get("status")
            if cancels and random.random() < (0.6 if step else 0.1):
                result = self.submit_operations(node, "cancellations", [{"id": body["id"]}], token=self.choose_token(member, 0.1))[0]
                continue
            if step and draw < 0.25:
                query = random.choice([{}, {"wait": "final", "timeout": "2s"}])
                result = self.look_up(node if random.random() < 0.7 else self.choose_any_node(), member, body["id"], **query)
                continue
            request = body
            if resource == "exchanges":
                pass
            elif "retry_id" in result and draw < 0.7:
                body = request = remove_fields(body, "expires_at", "settle_by") | {"id": result["retry_id"]} | random.choice([{}, {"expires_at": self.create_expiry()}])
                body |= random.choice([{}, {"debit_account": "usd"}]) if resource == "transfers" else {}
                bodies = []
                self.eventful_keys.add((member, body["id"]))
            elif status in ("rejected", "expired") and resource == "transfers" and "position" in result and self.is_version_4 and draw < 0.75:
                request = body | {"retry_of": result["position"]}
            elif step and draw < 0.4:
                request = remove_fields(body, "settle_by") | {"expires_at": self.create_expiry()}
            elif step and draw > 0.96 and "amount" in body:
                request = body | {"amount": create_amount()}
            elif step and draw > 0.88:
                request = remove_fields(random.choice(bodies), "expires_at")
            bodies.append(request)
            query = "" if cancels and random.random() < 0.8 else None
            result = self.submit_operations(node, resource, [request], random.choice(modes), query, token=token)[0]
            if result.get("status") == status == "final":
                break
        self.old_operations.append((member, resource, random.choice(bodies), token))
        return result

    def send_payment(self):
        member = self.choose_member()
        self.run_life_cycle(member, "transfers", self.create_transfer(), self.choose_token(member))

    def send_dated_payment(self):
        """The time of the ID is around the end of the maximum lifetime."""
        operation_id = create_dated_id(time.time() + self.max_lifetime_s + random.choice([-3, -0.5, 0, 0.5, 3, 20]))
        self.run_life_cycle(self.choose_member(), "transfers", self.create_transfer() | {"id": operation_id})

    def send_equal_payments(self):
        """Send one payment under several IDs and origins, with a duplicate check."""
        member, group = self.choose_member(), create_id()
        body = remove_fields(self.create_transfer(), "settle_by") | {"debit_account": "usd", "credit_account": "usd", "memo": f"equal {group}"}
        for index in range(3 * self.is_version_4):
            request = body | {"id": create_id(), "duplicate_check": {"origin": f"{index} {group}"}}
            self.submit_operations(self.choose_own_node(member), "transfers", [request], query=random.choice(["", "", WAIT_QUERIES[1]]), group=group)

    def repeat_old_operation(self):
        member, resource, body, token = random.choice(self.old_operations or [(0, "transfers", self.create_transfer(), None)])
        request = body if resource == "exchanges" or random.random() < 0.4 else remove_fields(body, "expires_at", "settle_by")
        if random.random() < 0.1:
            resource, request = "cancellations", {"id": body["id"]}
        self.submit_operations(self.choose_own_node(member), resource, [request], token=token if random.random() < 0.5 else None)
        self.look_up(self.choose_own_node(member), member, body["id"])

    def send_bulk_request(self):
        member, expiry, mode = self.choose_member(), random.choice([{}, {}, {"expires_at": self.create_expiry()}]), random.choice(["bulk", "concurrent"])
        items, token = [remove_fields(self.create_transfer(), *["settle_by"] * bool(expiry)) | expiry for _ in range(random.randint(2, self.cluster.options.bulk_size))], self.choose_token(member, 0.2)
        items += random.choice([[], [], [items[0]], [self.create_transfer() | {"amount": "1.001"}]])
        series = create_id() if mode == "bulk" and not token else None  # A token's limit can refuse a row that a repeat then sends.
        for _ in range(random.choice([1, 1, 2])):
            self.submit_operations(self.choose_own_node(member), "transfers", items, mode, token=token, series=series, part=0)

    def create_ordered_row(self, member, memo):
        source, target = random.sample(range(3), 2)
        row = {"id": create_id(), "debit_account": f"order-{source}", "creditor": format_member(member), "credit_account": f"order-{target}", "amount": create_amount(700), "currency": "USD"}
        if self.is_version_4 and random.random() < 0.1:
            row |= {"duplicate_check": {"allow_equal_payments": random.random() < 0.5}}
        return row | memo | ({"expires_at": self.create_expiry()} if random.random() < 0.05 else {})

    def send_until_accepted(self, member, rows, query, statuses, **context):
        """Repeat a bulk request at any node of member until each row has one of statuses or a permanent error. Return None after 60 s."""
        deadline = time.time() + 60
        while time.time() < deadline and self.is_loading:
            results = self.submit_operations(self.choose_own_node(member), "transfers", rows, "bulk", query, **context)
            if all(get_status(result) in statuses or result.get("code") in ("invalid_field", "unknown_preceding_id") for result in results):
                return results
            time.sleep(0.3)

    def send_ordered_rows(self, member):
        """Send up to four requests that `after` links, as docs/reference/api.md says, and cancel some of their rows."""
        series, parts, preceding_id, memo = create_id(), [], None, random.choice([{}, {}, {"memo": create_memo()[:30] + "x" * 2000}])
        for part in range(random.randint(1, 4)):
            rows = [self.create_ordered_row(member, memo) for _ in range(random.choices([1, 3, 8, self.cluster.options.ordered_size], [3, 4, 6, 1])[0])]
            results = self.send_until_accepted(member, rows, f"?after={preceding_id}" if preceding_id else "", ("pending", "tentative", *TERMINAL_STATUSES), series=series, part=part, after=preceding_id)
            if results and any(result.get("code") == "unknown_preceding_id" for result in results):
                if not all(self.send_until_accepted(member, earlier, WAIT_QUERIES[1], TERMINAL_STATUSES, series=series, part=index) for index, earlier in enumerate(parts)):
                    return
                results = self.send_until_accepted(member, rows, "", ("pending", "tentative", *TERMINAL_STATUSES), series=series, part=part)
            if not results:
                return
            parts.append(rows)
            preceding_id = next((row["id"] for row, result in reversed(list(zip(rows, results))) if get_status(result)), preceding_id)
            if self.is_version_4 and random.random() < 0.3:
                self.submit_operations(self.choose_own_node(member), "cancellations", [{"id": random.choice([rows[-1], random.choice(rows)])["id"]}], query="")
        time.sleep(0.5)

    def use_token(self, member):
        """Create a token under one of two names, let the other workers pay with it, and revoke it."""
        name, serial, limits = f"token-{random.randrange(2)}", create_id(), random.choice([{}, {"limits": [{"currency": "USD", "daily": TOKEN_DAILY_LIMIT, "per_payment": TOKEN_PAYMENT_LIMIT}]}])
        code, response = self.send_request("token", self.choose_own_node(member), "/v1/tokens", {"name": name, "scopes": ["read", "read_memos", "submit"], **limits}, timeout_s=15, member=member, serial=serial)
        if code == 200:
            self.tokens[member].append({"serial": serial, "secret": response["token"]})
            time.sleep(random.uniform(2, 10))
        deadline = time.time() + 20
        while code in (0, 200, 409) and time.time() < deadline:
            if self.send_request("revocation", self.choose_own_node(member), f"/v1/tokens/{name}", method="DELETE", timeout_s=20, member=member, name=name)[0] in (200, 404):
                break
            time.sleep(1)

    def pass_barrier(self):
        self.send_request("barrier", self.choose_any_node(), "/v1/barriers", method="POST", timeout_s=35)

    def decide_reservations(self):
        member = self.choose_member()
        reservations = self.read_pages("reservations", self.choose_own_node(member), "/v1/reservations", {"limit": random.choice([5, 1000])}, 2)
        resource = random.choice(["acceptances", "acceptances", "refusals"])
        items = [{"id": create_id(), "original_debtor": transfer["debtor"], "original_id": transfer["id"]} | ({"reason": "MS02"} if resource == "refusals" else {})
                 for page in reservations for transfer in page["reservations"] if random.random() < 0.5]
        if items[1:]:
            self.submit_operations(self.choose_own_node(member), resource, items[1:], random.choice(["bulk", "concurrent"]))
        if items:
            self.run_life_cycle(member, resource, items[0], self.choose_token(member, 0.15))

    def return_or_recall(self):
        if not self.final_transfers:
            return
        transfer = self.final_transfers[random.choice([0, -1, random.randrange(len(self.final_transfers))])]
        debtor, creditor, original = int(transfer["debtor"][-3:]), int(transfer["creditor"][-3:]), {"original_debtor": transfer["debtor"], "original_id": transfer["id"]}
        if random.random() < 0.3:
            recall = {"id": create_id(), "original_id": transfer["id"], "reason": "DUPL", "memo": create_memo()}
            if self.run_life_cycle(debtor, "recalls", recall).get("status") == "final":
                self.run_life_cycle(creditor, "refusals", {"id": create_id(), "original_debtor": transfer["debtor"], "original_id": recall["id"], "reason": "LEGL"})
        for _ in range(random.randint(1, 3)):
            self.run_life_cycle(creditor, "returns", {"id": create_id(), **original, "amount": create_amount(round(float(transfer["amount"]) * 100)), "reason": "FOCR", "memo": create_memo()}, self.choose_token(creditor, 0.15))
        self.look_up(self.choose_own_node(random.choice([debtor, creditor])), debtor, transfer["id"])

    def send_exchange(self):
        debtor, creditor = random.sample(self.cluster.members_by_load[:4], 2)
        body = remove_fields(self.create_transfer(), "settle_by") | {"creditor": format_member(creditor)}
        leg = {"debit_account": random.choice(["eur", "low-eur"]), "credit_account": random.choice(["eur", "low-eur"]), "amount": create_amount(), "currency": "EUR"}
        for _ in range(3):  # A further offer has another expiry, and the retry_id if the exchange is unpaid.
            lifetime_s = random.choice([0.2, 1, 10, 10, 25] + [self.max_lifetime_s - 2] * 3)
            body = body | {"expires_at": format_time(time.time() + lifetime_s)}
            body = body | {"settle_by": body["expires_at"]} if self.is_version_4 and random.random() < 0.1 else remove_fields(body, "settle_by")
            code, signed_leg = self.send_request("offer", self.choose_own_node(creditor), "/v1/exchanges/counter-legs", body | {"debtor": format_member(debtor), "counter_leg": leg}, token=self.choose_token(creditor, 0.5), member=creditor)
            if code != 200:
                return
            time.sleep(random.choice([0, 0, 0, 3, 8]) if lifetime_s > 9 else 0)
            result = self.run_life_cycle(debtor, "exchanges", body | {"counter_leg": signed_leg}, self.choose_token(debtor, 0.2))
            self.old_operations.append((debtor, "exchanges", body | {"counter_leg": signed_leg}, None))
            if result.get("status") == "final":
                return
            body = body | {"id": result.get("retry_id", body["id"])}

    def send_administrative_operation(self):
        member, money = self.choose_member(), {"id": create_id(), "amount": create_amount(5000), "currency": "USD"}
        resource, body = random.choice([
            ("issuances", money | {"creditor": format_member(self.choose_member()), "credit_account": random.choice(["low", "gate", "toggle"])}),
            ("redemptions", money | {"debit_account": random.choice(["usd", "low"])}),
            ("notes", {"id": create_id(), "label": create_id()}),
            ("accounts", {"id": create_id(), "account": f"new-{random.randrange(30)}", "currency": "USD"}),
            ("account-policies", {"id": create_id(), "account": "gate", "incoming": "require_acceptance", "timeout_seconds": random.choice([2, 4, 8])}),
            ("account-policies", {"id": create_id(), "account": "toggle", "incoming": random.choice(["automatic", "closed"])})])
        self.run_life_cycle(member, resource, body)

    def set_gate_policies(self):
        for member in range(self.cluster.member_count):
            self.submit_operations(member, "account-policies", [{"id": create_id(), "account": "gate", "incoming": "require_acceptance", "timeout_seconds": 8}], query="")

    def sign_old_transfer(self):
        """Sign an earlier ID again, with its first expiry or a new one, and perhaps beside new transfers."""
        member, resource, body, _ = random.choice(self.old_operations or [(0, "", {}, None)])
        if resource == "transfers" and not {"memo", "label", "retry_of"} & set(body):
            keeps_expiry = "expires_at" in body and random.random() < 0.5
            self.send_signed_batch(member, [remove_fields(body, "settle_by") | ({} if keeps_expiry else {"expires_at": format_time(time.time() + 10)})])

    def send_signed_batch(self, member=None, old_items=()):
        member = self.choose_member() if member is None else member
        code, network = self.send_request("network", self.choose_own_node(member), "/v1/network")
        keys = [load_pem_private_key(path.read_bytes(), None) for path in self.cluster.devnet.get_path(member, "keys").rglob("payment*.key") if b"PRIVATE KEY" in path.read_bytes()]
        key = next((key for key in keys if code == 200 and key.public_key().public_bytes_raw().hex() == network["members"][member].get("payment_key")), None)
        if key is None:
            return
        items = [remove_fields(self.create_transfer(), "memo", "label", "settle_by") | {"expires_at": random.choice([self.create_expiry(), format_time(time.time() + 28)])} for _ in range(random.choice([0, 0, 1]) if old_items else random.randint(1, 4))]
        items += old_items
        operations = [b"\x01" + encode_uint(member) + uuid.UUID(item["id"]).bytes + encode_uint(round(parse_time(item["expires_at"]) * 1000)) + encode_bytes(item["debit_account"].encode())
                      + encode_uint(int(item["creditor"][-3:])) + encode_bytes(item["credit_account"].encode()) + encode_uint(int(item["amount"].replace(".", ""))) + b"USD\0" for item in items]
        header = key.public_key().public_bytes_raw() + encode_uint(network["reference"]["slot"]) + bytes.fromhex(network["reference"]["block"]) + encode_uint(len(items))
        digest = hashlib.sha256(header + b"".join(hashlib.sha256(operation).digest() for operation in operations)).digest()
        batch = base64.b64encode(header + b"".join(operations) + key.sign(b"lindqvist/batch\0" + bytes.fromhex(network["genesis_hash"]) + digest)).decode()
        for _ in range(random.randint(1, 3)):
            time.sleep(random.choice([0] * 8 + [2, 12]))
            node = self.choose_any_node() if random.random() < 0.5 else self.choose_own_node(member)
            response = self.send_request("submit", node, "/v1/batches" + random.choice(WAIT_QUERIES), {"batch": batch}, resource="transfers", mode="batch", member=member, items=items, reference=network["reference"])[1]
            self.acknowledged_keys.update([(node, member, item["id"], result["status"] in TERMINAL_STATUSES)
                                           for item, result in zip(items, list_results(response, len(items))) if isinstance(result.get("status"), str)])
        self.old_operations.append((member, "transfers", items[0], None))
        if random.random() < 0.3 and not old_items:
            self.run_life_cycle(member, "transfers", items[0])

    def read_pages(self, kind, node, path, query, max_page_count):
        pages, series = [], create_id()
        while len(pages) < max_page_count:
            code, page = self.send_request(kind, node, f"{path}?{urlencode(query)}", query=query, series=series)
            if code != 200:
                break
            pages.append(page)
            if "next_cursor" not in page:
                break
            query = query | {"cursor": page["next_cursor"]}
        return pages

    def choose_past_time(self):
        return format_time(random.uniform(self.cluster.start_time - 2, time.time() + 2))

    def read_state(self):
        member, account, draw = self.choose_member(), random.choice(list(OPENING_BALANCES)[:6]), random.randrange(13)
        node, (key_member, operation_id) = self.choose_own_node(member), random.choice(list(self.recent_keys) or [(0, create_id())])
        if draw == 0:
            self.send_request("balance", self.choose_any_node(), f"/v1/accounts/{format_member(member)}/{account}?min_ledger_size={(size := random.choice([0, self.max_ledger_size]))}", min_ledger_size=size)
        elif draw == 1:
            period = dict(zip(("from", "to"), sorted([self.choose_past_time(), self.choose_past_time()])))
            query = {name: value for name, value in period.items() if random.random() < 0.7} | {"limit": random.choice([1, 7, 60])}
            self.read_pages("statement", node, f"/v1/accounts/{format_member(member)}/{account}/statement", query, 3)
        elif draw in (2, 3):
            query = {"status": random.choice(["final", "rejected", "reserved", "pending", "expired", None]), "direction": random.choice(["outgoing", "incoming", None, None]),
                     "counterparty": random.choice([format_member(self.choose_member()), None, None]), "limit": random.choice([1, 5, 40])}
            query["type"] = random.choice(["exchange", "return", "recall", "recall_refusal"] + [None] * 9) if query["status"] != "reserved" else None
            self.read_pages("listing", node, "/v1/transfers", {name: value for name, value in query.items() if value}, 3)
        elif draw == 4:
            self.read_pages("positions", node, "/v1/positions", {"from": self.choose_past_time(), "limit": random.choice([3, 100])}, 3)
        elif draw == 5:
            self.look_up(self.choose_any_node(), key_member, operation_id)
            self.send_request("id_listing", self.choose_own_node(key_member), f"/v1/transfers?id={operation_id}", id=operation_id)
        elif draw == 6:
            node = self.choose_any_node()
            ledger_size = self.send_request("status", node, "/v1/status")[1].get("checkpoint", {}).get("ledger_size", 0)
            position = random.choice([max(0, ledger_size - 10), random.randint(0, ledger_size)])
            self.send_request("ledger", node, f"/v1/ledger?from={position}&limit=20", position=position)
        elif draw == 7:
            ids = [operation_id for owner, operation_id in list(self.recent_keys) if owner == member][:10] + [create_id()]
            self.send_request("known", node, "/v1/transfers/known?ids=" + ",".join(ids), ids=ids)
        elif draw == 10:
            self.read_pages("offers", node, "/v1/exchanges/counter-legs", {"limit": 10000}, 1)
        elif draw == 11:
            self.send_request("search", self.choose_own_node(key_member), f"/v1/transfers/search?reference={operation_id}", id=operation_id)
        else:
            key_member, _, body, _ = random.choice(self.old_operations or [(0, "", {"id": create_id()}, None)])
            self.read_receipt(self.choose_own_node(key_member) if draw == 8 else self.choose_any_node(), key_member, body["id"], random.random() < 0.15)

    def read_receipt(self, node, member, operation_id, should_verify, **context):
        code, receipt = self.send_request("receipt", node, f"/v1/transfers/{format_member(member)}/{operation_id}/receipt", member=member, id=operation_id, **context)
        if code == 200 and should_verify:
            receipt_file = self.cluster.directory / f"{create_id()}.json"
            receipt_file.write_text(json.dumps(receipt))
            self.cluster.run_command("receipt", "verify", "--genesis", self.cluster.devnet.genesis_file, "--expect", "status=any", receipt_file)
            receipt_file.unlink()

    def consume_events(self, member, nodes, cursor="0", include_tentative=False, is_bounded=False):
        """Read member's events, and resume from the last event ID at one of nodes after each disconnection."""
        consumer = create_id()
        while self.is_streaming:
            node = random.choice(nodes)
            query = {"cursor": cursor, "member": format_member(member), "include_tentative": str(include_tentative).lower()}
            start, code, events, problem, event_id = time.time(), 0, [], {}, None
            connection, deadline = self.cluster.open_connection(node, 3), time.time() + random.uniform(1, 12)
            try:
                connection.request("GET", "/v1/events?" + urlencode(query), headers=self.cluster.get_headers(node))
                message, fields = connection.getresponse(), {}
                code, problem = message.status, {} if message.status == 200 else json.load(message)
                while code == 200 and time.time() < deadline and (line := message.readline()).endswith(b"\n"):
                    if line != b"\n":
                        name, _, value = line.decode().partition(":")
                        fields[name] = value.strip()
                    elif "id" in fields:
                        events.append({"received": time.time(), "id": fields["id"], **{name: json.loads(fields[name]) for name in ("data", "checkpoint") if name in fields}})
                        event_id, fields = fields["id"], {}
            except (OSError, ValueError, http.client.HTTPException):
                pass
            connection.close()
            self.cluster.add_record("events", node=node, member=member, consumer=consumer, is_pinned=len(nodes) == 1, cursor=cursor, start=start, code=code, response=problem, events=events)
            cursor = event_id or cursor
            time.sleep(0 if events else 0.5)

    def run_governance_command(self, member, *arguments, node=None):
        key_file = self.cluster.devnet.get_path(member, "keys/administration.key")
        return self.cluster.run_command("governance", *arguments, "--key", key_file, node=member if node is None else node, timeout_s=10)

    def enact_change(self, flags, is_enacted):
        """Propose flags and collect votes until is_enacted accepts the response of /v1/network, for at most 90 s."""
        with self.proposal_lock:
            deadline, voters = time.time() + 90, list(range(self.cluster.member_count))
            with ThreadPoolExecutor(2) as pool:
                while time.time() < deadline:
                    code, network = self.send_request("network", self.cluster.archive_node, "/v1/network")
                    if code == 200 and is_enacted(network):
                        return True
                    voters = voters[2:] + voters[:2]
                    list(pool.map(lambda member: self.run_governance_command(member, "propose", *flags), voters[:2]))
                    time.sleep(0.2)

    def activate_next_version(self):
        time.sleep(self.cluster.options.duration * (0.3 if not self.cluster.options.version.startswith("upgrade") else 0.1))
        for index, node in enumerate(random.sample(range(self.cluster.node_count), self.cluster.node_count) * self.cluster.options.version.startswith("upgrade")):
            self.cluster.upgrade_node(node)
            time.sleep(self.cluster.options.mixed_duration * (index == self.cluster.node_count // 2))
        version = self.cluster.options.genesis_version + 1
        self.cluster.is_activating = True
        self.is_version_4 |= bool(self.enact_change(["--protocol-version", version], lambda network: network["protocol_version"] == version))
        self.cluster.is_activating = False

    def suspend_and_reinstate(self):
        """A member with an isolated node has operations that stay pending until after its reinstatement."""
        time.sleep(3)
        is_isolated = wait_until(lambda: self.cluster.find_isolated_member() in self.suspended_members, random.uniform(0, 9))
        member = (self.cluster.find_isolated_member() if is_isolated else None) or random.choice(self.suspended_members)
        time.sleep(random.uniform(0, 2))
        for flag, state in [("--suspend", "suspended"), ("--reinstate", "active")] * self.is_loading:
            self.enact_change([flag, format_member(member)], lambda network: network["members"][member]["state"] == state)
            time.sleep(random.choice([0, 0, 3, 10]))

    def remove_member(self):
        """Remove the busiest subscriber, preferably while its node is isolated."""
        member = self.cluster.member_count - 1
        time.sleep(self.cluster.options.duration * 0.4)
        wait_until(lambda: self.cluster.find_isolated_member() == member, self.cluster.options.duration * 0.2)
        if self.enact_change(["--remove", format_member(member)], lambda network: network["members"][member]["state"] == "removed"):
            self.removed_nodes = self.cluster.list_nodes(member)

    def retire_secondary(self, member):
        """Remove or replace the last secondary of member, preferably while it is isolated."""
        cluster, node = self.cluster, self.cluster.list_nodes(member)[-1]
        number, directory = len(cluster.list_nodes(member)) - 1, cluster.directory / f"replacement-{member}"
        time.sleep(cluster.options.duration * 0.15)
        wait_until(lambda: cluster.find_isolated_node() == node, cluster.options.duration * 0.25)
        time.sleep(2)
        arguments = ["remove-secondary", number]
        if random.random() < 0.5:
            directory.mkdir()
            cluster.run_command("keygen", "secondary", "--member", format_member(member), "--number", number, "--address", f"127.0.0.1:{21900 + member}", "--directory", directory, "--genesis", "../genesis.json")
            arguments = ["update", "--force", "--keys", directory / "secondary.json"]
        cluster.add_record("retirement", node=node)
        if wait_until(lambda: (result := self.run_governance_command(member, *arguments))[0] == 0 or "no effect" in result[1], 30):
            self.removed_nodes = self.removed_nodes + [node]
            self.retired_nodes.append(node)
            time.sleep(15)
            self.avoided_nodes.append(node)

    def change_roles(self):
        """A subscriber becomes a signer and a producer, and then a subscriber again."""
        member = self.cluster.member_count - 2
        for verb in "add", "remove":
            time.sleep(random.uniform(5, 15))
            if self.is_loading:
                self.enact_change([f"--{verb}-signer", format_member(member), f"--{verb}-producer", format_member(member)], lambda network: network["members"][member]["is_signer"] == (verb == "add"))

    def change_keys(self, member):
        """A member has four updates at once: three key rotations, some after a revocation, and one promotion."""
        steps = [0, 1, 2] * ("keys" in self.cluster.options.governance)
        if "promote" in self.cluster.options.governance:
            steps.insert(random.randrange(len(steps) + 1), "promote")
        for step in steps:
            time.sleep(random.uniform(0.05, 0.25) * self.cluster.options.duration)
            if step == "promote":
                for number, node in list(enumerate(self.cluster.list_nodes(member)))[:0:-1]:
                    self.cluster.add_record("promotion", node=node)
                    self.run_governance_command(member, "promote-secondary", number, node=node)
                    time.sleep(random.uniform(1, 10))
                continue
            if random.random() < 0.6:
                wait_until(lambda: self.cluster.find_isolated_member() == member, 10)
                any(self.run_governance_command(member, "revoke-payment-key", node=node)[0] == 0 for node in random.sample(self.cluster.list_nodes(member), len(self.cluster.list_nodes(member))))
                time.sleep(random.uniform(1, 8))
            wait_until(lambda: self.run_governance_command(member, "update", "--force", "--keys", self.cluster.devnet.get_path(member, f"keys-{step}.json"), node=self.choose_own_node(member))[0] == 0, 60)

    def run_worker(self, function, interval_s, *arguments):
        while self.is_loading:
            try:
                function(*arguments)
            except OSError:  # A node's volume is unmounted.
                pass
            except Exception:
                self.cluster.add_record("recorder-error", text=traceback.format_exc())
            time.sleep(random.uniform(0, 2 * interval_s))

    def read_ledger(self, node):
        position = self.send_request("status", node, "/v1/status")[1].get("history", {}).get("first_position", 0)
        kind, query = ("reference", "&include_encoding=true&omit_memos=true") if node == self.cluster.archive_node else ("ledger", "")
        while entries := self.send_request(kind, node, f"/v1/ledger?from={position}&limit=5000{query}", timeout_s=30, position=position)[1].get("entries"):
            position += len(entries)
            if kind == "ledger":
                return

    def is_quiescent(self):
        statuses = [self.cluster.devnet.get_status(node) for node in range(self.cluster.node_count) if node not in self.removed_nodes]
        pending = [self.cluster.devnet.send_request(node, f"/v1/transfers?status=pending&limit=1&type={kind}")[1] for node in range(self.cluster.node_count) if node not in self.retired_nodes for kind in ("transfer", "exchange", "return")]
        reserved = [self.cluster.devnet.send_request(node, "/v1/reservations?limit=1")[1] for node in range(self.cluster.member_count)]
        return (all(status.get("state") == "ready" and not status["history"].get("member_gaps") for status in statuses)
                and not any(page.get("transfers") for page in pending) and not any(page.get("reservations") for page in reserved))

    def read_final_state(self, node):
        member = self.cluster.get_member(node)
        self.send_request("status", node, "/v1/status")
        keys = {(owner, operation_id) for key_node, owner, operation_id, is_terminal in self.acknowledged_keys.copy()
                if key_node == node and not is_terminal and (node, owner, operation_id, True) not in self.acknowledged_keys}
        if node in self.retired_nodes:
            for owner, operation_id in keys:
                self.send_request("handoff", owner, f"/v1/transfers/{format_member(owner)}/{operation_id}", member=owner, id=operation_id, retired_node=node)
            return
        eventful_keys = [key for key in self.eventful_keys if key[0] == member]
        for key in {key for key in keys if key[0] != member} | set(random.sample(sorted(keys), min(len(keys), 800))) | set(random.sample(eventful_keys, min(len(eventful_keys), 400))):
            self.look_up(node, *key)
        incoming_keys = list(self.incoming_transfers[member])
        for index, (debtor, operation_id) in enumerate(random.sample(incoming_keys, min(len(incoming_keys), 60))):
            status = self.send_request("lookup", node, f"/v1/transfers/{format_member(debtor)}/{operation_id}", member=debtor, id=operation_id, query={}, is_party=True)[1].get("status")
            self.read_receipt(node, debtor, operation_id, index < 3, is_party=True)
            if status == "final" and index < 6:
                request = {"id": create_id(), "original_debtor": format_member(debtor), "original_id": operation_id, "amount": "0.01", "reason": "FOCR"}
                self.submit_operations(node, "returns", [request], query=WAIT_QUERIES[1])
        self.read_pages("positions", node, "/v1/positions", {"from": self.choose_past_time()}, 1)
        for query in {"status": "expired"}, {"status": "pending"}, {"status": "rejected", "direction": "incoming"}:
            self.read_pages("listing", node, "/v1/transfers", query | {"limit": 500}, 100)
        self.read_pages("statement", node, f"/v1/accounts/{format_member(member)}/gate/statement", {"limit": 500}, 100)

    def run_workload(self):
        cluster, scale = self.cluster, self.cluster.options.clients
        workers = ([(self.send_payment, 0.05)] * (5 * scale) + [(self.send_bulk_request, 0.5), (self.decide_reservations, 0.3), (self.return_or_recall, 0.1), (self.read_state, 0.15)] * scale
                   + [(self.send_exchange, 0.3), (self.send_administrative_operation, 0.1), (self.repeat_old_operation, 0.1)] * 3 + [(self.send_exchange, 0.3)] * 3
                   + [(self.send_signed_batch, 0.3), (self.sign_old_transfer, 0.03)] * (6 if load_pem_private_key else 0) + [(self.send_dated_payment, 0.5), (self.send_equal_payments, 0.5), (self.pass_barrier, 0.3), (self.pass_barrier, 0.3)]
                   + [(function, 0.5, member) for function in (self.send_ordered_rows, self.use_token) for member in cluster.members_by_load[:3]]
                   + [(self.suspend_and_reinstate, 0)] * bool(self.suspended_members) + [(self.change_roles, 0)] * ("roles" in cluster.options.governance))
        workers += [(use_approvals, 0.2, self, member) for member in cluster.members_by_load[:3]] * (cluster.options.genesis_version >= 4)
        self.set_gate_policies()
        threads = [threading.Thread(target=self.run_worker, args=worker, daemon=True) for worker in workers]
        consumers = ([(cluster.get_member(node), [node]) for node in range(cluster.node_count)] + [(member, cluster.list_nodes(member), "latest", True) for member in cluster.members_by_load[:3]]
                     + [(1, list(range(cluster.node_count)))])
        streams = [threading.Thread(target=self.consume_events, args=consumer, daemon=True) for consumer in consumers]
        tasks = [(self.activate_next_version,)] * (cluster.options.version in ("activate", "activate-5", "upgrade", "upgrade-5")) + [(self.change_keys, member) for member in cluster.members_by_load[:3]]
        tasks += [(self.retire_secondary, member) for member in (0, 1)] * ("retire" in cluster.options.governance)
        tasks += [(self.remove_member,)] * ("remove" in cluster.options.governance)
        threads += [threading.Thread(target=task[0], args=task[1:], daemon=True) for task in tasks]
        for thread in threads + streams:
            thread.start()
        cluster.run_faults()
        self.is_loading = False
        for thread in threads:
            thread.join()
        cluster.add_record("quiescence", is_reached=wait_until(self.is_quiescent, 90))
        time.sleep(3 + 20 * bool(self.retired_nodes))
        cluster.restart_crashed_nodes()
        cluster.add_record("final-phase")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.read_final_state, range(cluster.node_count)))
        time.sleep(3)  # The streams receive the entries of the final phase.
        self.is_streaming = False
        for thread in streams:
            thread.join()
        for node in sorted(range(cluster.node_count), key=lambda node: node == cluster.archive_node):
            self.read_ledger(node)
        self.send_request("epochs", cluster.archive_node, "/v1/governance/epochs")
        export_file = cluster.directory / "export.bin"
        cluster.run_command("audit", "export", "--output", export_file, node=cluster.archive_node)
        cluster.run_command("audit", "--genesis", cluster.devnet.genesis_file, "--balances", cluster.directory / "opening-balances.csv", export_file)
