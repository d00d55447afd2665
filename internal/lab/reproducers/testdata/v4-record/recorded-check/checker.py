"""Compares every recorded response with the model and with the other responses. Each rule names its promise IDs."""

import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict, namedtuple
from itertools import accumulate

from approvals import check_approvals
from cluster import format_member
from model import DECISION_TYPES, Model, compute_retry_id, get_id_time, has_authority, list_postings, parse_cents, parse_time
from recorder import TERMINAL_STATUSES, TOKEN_DAILY_LIMIT, TOKEN_PAYMENT_LIMIT, get_status, list_results, remove_fields

ENTRY_FIELDS = ("type", "id", "debtor", "debit_account", "creditor", "credit_account", "amount", "currency", "expires_at", "time", "settle_by", "label", "original_id", "original_position")
REFUSAL_CODES = ("invalid_field", "id_conflict", "syncing", "stalled", "overloaded", "not_final", "batch_refused", "unauthenticated", "limit_exceeded", "key_not_authorized", "unknown_preceding_id", "equal_payment", "history_pruned", "approval_required", "approval_declined", "missing_scope")
MAX_CHECKPOINT_AGE_S = 12
INFINITY = float("inf")
# request is None in a look-up. result is an operation, a problem, or {} without a response.
Observation = namedtuple("Observation", "record request result")


def read_record(path):
    with path.open() as record_file:
        return [json.loads(line) for line in record_file]


def get_content(request):
    return remove_fields(request, "expires_at", "settle_by", "retry_of", "counter_leg", "duplicate_check")


def has_earlier_deadline(request: dict, stored: dict) -> bool:
    """Such a repeat gets id_conflict while the stored transfer can settle after its settle_by."""
    return "settle_by" in request and ("settle_by" not in stored or parse_time(stored["settle_by"]) > parse_time(request["settle_by"]))


def has_same_content(request, operation):
    """A cancellation has no content."""
    ignored_fields = {"account", "reason"} | ({"memo"} if "memo" not in operation else set())
    if operation.get("type") == "recall_refusal":  # Its request names the recall, and its entry the transfer.
        ignored_fields.add("original_id")
    return operation.get("type") == "cancellation" or all(operation.get(name) == value for name, value in get_content(request).items() if name not in ignored_fields)


def is_cancellation(observation):
    return observation.record.get("resource") == "cancellations"


def is_refusal(observation):
    return observation.result.get("code") in REFUSAL_CODES


def get_latest_admission_time(observation):
    """A node can admit a request after its client's timeout."""
    return INFINITY if observation.record.get("error") == "TimeoutError" else observation.record["end"]


class Checker:
    def __init__(self, records):
        self.records_by_kind, self.counts, self.violations = defaultdict(list), Counter(), defaultdict(list)
        for record in records:
            self.records_by_kind[record["kind"]].append(record)
        self.records, self.setup = records, self.records_by_kind["setup"][0]
        self.final_phase_start = self.records_by_kind["final-phase"][0]["end"]
        self.fault_times = defaultdict(list)
        for fault in self.records_by_kind["fault"]:
            self.fault_times[fault["node"], fault["action"]].append(fault["end"])
        self.observations = defaultdict(list)
        self.outbox_loss_action = "outbox-loss" if "state-loss" in self.setup["options"]["faults"] else "disk-loss"

    def check(self, promises, rule, holds, *evidence):
        self.counts[promises, rule] += 1
        if not holds:
            self.violations[promises, rule].append(evidence)
        return holds

    def get_member(self, node):
        return format_member(self.setup["node_members"][node])

    def is_partitioned(self, record):
        schedule, offset_s = self.setup["partitions"], record["start"] - self.setup["start_time"]
        return any(split["at_seconds"] < offset_s < heal["at_seconds"] + 5 for split, heal in zip(schedule[::2], schedule[1::2]))

    def may_have_pruned(self, node, member):
        return self.setup["options"]["timing"] != "default" and self.get_member(node) != member

    def is_removed(self, member):
        return self.model.epochs[-1].members[member].get("state") == "removed"

    def is_previous_release(self, record):
        return self.setup["options"]["version"].startswith("upgrade") and not self.has_fault(record["node"], 0, record["end"], "upgrade")

    def has_fault(self, node, start, end, action="disk-loss"):
        times = self.fault_times[node, action]
        return bisect_left(times, start) < bisect_right(times, end)

    def has_interruption(self, node, start, end):
        """Return whether node started, or was paused for over 5 s, between start and end."""
        pauses = zip(self.fault_times[node, "SIGSTOP"], self.fault_times[node, "SIGCONT"])
        return self.has_fault(node, start, end, "start") or any(start < paused and paused + 5.5 < resumed < end for paused, resumed in pauses)

    def has_failed_disk(self, record):
        """Whether the request overlaps a disk-full or disk-error fault of its node. A full disk is freed up to 3 s after its disk-fault-exit record."""
        fault_times = self.fault_times[record["node"], "disk-full"] + self.fault_times[record["node"], "power-cut"]
        return any(max(start for start in fault_times if start < other["end"]) < record["end"] and record["start"] < other["end"] + 3
                   for other in self.records_by_kind["disk-fault-exit"] if other["node"] == record["node"])

    def is_declined(self, operation_id, record):
        return any(other["id"] == operation_id and other["body"]["status"] == "declined" and other["start"] < record["end"] for other in self.records_by_kind["decision"])

    def has_key_revocation(self, earlier, later):
        """Whether revoke-payment-key, whose timeout is 30 s, can have run at the node's member between two requests."""
        return any("revoke-payment-key" in command["arguments"] and self.get_member(command["node"]) == self.get_member(later["node"]) and earlier["start"] < command["end"] < later["end"] + 30
                   for command in self.records_by_kind["command"])

    def is_retired(self, record):
        return any(other["node"] == record["node"] and other["end"] < record["end"] for other in self.records_by_kind["retirement"])

    def check_handoffs(self):
        for record in self.records_by_kind["handoff"]:
            key, node = (format_member(record["member"]), record["id"]), record["retired_node"]
            if any(other.record["node"] == node and other.request and get_status(other.result) == "pending" and not self.has_fault(node, other.record["start"], INFINITY, "outbox-loss") for other in self.observations[key]):
                holds = get_status(record["response"]) in TERMINAL_STATUSES
                self.check("D2", "retired-node-hands-its-operations-over", holds, *([] if holds else [record["response"], self.describe_life_cycle(key)]))

    def is_shutting_down(self, record):
        """A promotion also makes both nodes of the member reopen their stores, and so does a step of a node's time."""
        if any(fault.get("members") == [record["node"]] and "clock_offset_ms" in fault.get("degradation", {}) and 0 < record["end"] - self.setup["start_time"] - fault["at_seconds"] < 20 for fault in self.setup["schedule"]):
            return True
        promotions = [command for command in self.records_by_kind["promotion"] if self.get_member(command["node"]) == self.get_member(record["node"]) and command["end"] < record["end"]]
        if self.has_failed_disk(record) or self.is_retired(record):
            return True
        return bool(promotions) or self.has_fault(record["node"], record["start"] - 6, record["end"], "SIGTERM")

    def check_record(self):
        entries = [dict(entry) for record in self.records_by_kind["reference"] for entry in record["response"].get("entries", [])]
        self.model = Model(self.setup, entries, self.records_by_kind["epochs"][0]["response"].get("transitions") or [], self.check)
        self.final_sizes = self.list_final_sizes()
        self.collect_observations()
        for record in self.records:
            if "code" in record and "response" in record:
                self.check_response(record)
                if record["code"] == 200 and hasattr(self, "check_" + record["kind"]):
                    getattr(self, "check_" + record["kind"])(record, record["response"])
        self.check_checkpoint_sequences()
        self.find_healthy_intervals()
        for key, observations in self.observations.items():
            self.check_life_cycle(key, observations)
        for entry in entries:
            self.check_entry_has_request(entry)
        self.check_row_order()
        self.check_handoffs()
        self.check_tokens()
        self.check_equal_payments()
        self.check_event_streams()
        self.check_processes()

    def list_final_sizes(self):
        """Return the end times of the responses, and for each the greatest ledger size that any response up to it has shown as final."""
        sizes = []
        for record in self.records:
            response = record.get("response", {})
            size = response["position"] + 1 if get_status(response) in TERMINAL_STATUSES and "position" in response else response.get("checkpoint", {}).get("ledger_size", 0)
            sizes.append((record["end"], size))
        sizes.sort()
        return [end for end, _ in sizes], list(accumulate((size for _, size in sizes), max))

    def check_barrier(self, record, checkpoint):
        self.check("D38", "barrier-follows-every-final-entry", self.is_removed(self.get_member(record["node"])) or checkpoint["ledger_size"] >= self.final_sizes[1][bisect_left(self.final_sizes[0], record["start"]) - 1], record)

    def collect_observations(self):
        for record in self.records_by_kind["submit"]:
            items = record.get("items") or ([record["body"]] if record["mode"] == "single" else record["body"][record["resource"]])
            results = list_results(record["response"], len(items))
            self.check("D19", "one-result-per-item", len(results) == len(items) and all(result.get("id", item["id"]) == item["id"] for item, result in zip(items, results)), record)
            for item, result in zip(items, results):
                self.observations[format_member(record["member"]), item["id"]].append(Observation(record, item, result))
        for record in self.records_by_kind["lookup"]:
            self.observations[format_member(record["member"]), record["id"]].append(Observation(record, None, record["response"]))

    def check_processes(self):
        self.check("J1 H18", "no-node-exits-by-itself", not self.records_by_kind["crash"], *self.records_by_kind["crash"])
        for record in self.records_by_kind["disk-fault-exit"]:
            self.check("J3", "failed-write-gives-exit-status-74", record["status"] in (None, 74), record)
        self.check("-", "recorder-has-no-error", not self.records_by_kind["recorder-error"], *self.records_by_kind["recorder-error"][:1])
        final_statuses = [(record["node"], record["response"]) for record in self.records_by_kind["status"] if record["start"] > self.final_phase_start and record["response"].get("state") != "ready"]
        self.check("B2 B16 D2 J19", "cluster-becomes-quiescent", self.records_by_kind["quiescence"][0]["is_reached"], *final_statuses[:2])
        for record in self.records_by_kind["command"]:
            if record["arguments"][0] in ("receipt", "audit", "restore"):
                self.check({"receipt": "I1 I9", "audit": "I11", "restore": "J8 J10"}[record["arguments"][0]], record["arguments"][0] + "-command-succeeds", record["code"] == 0, record)

    def check_response(self, record):
        response, code = record["response"], record["code"]
        if code >= 400:
            self.check("E20", "problem-is-well-formed", response.get("status") == code and "code" in response and "retryable" in response
                       and (code not in (429, 503) or record.get("retry_after", "absent in streams") is not None), record)
            self.check("E20 J2", "no-internal-error", code != 500 or self.has_failed_disk(record), record)
        if code == 410 and self.setup["options"]["timing"] == "default" and not self.is_removed(self.get_member(record["node"])):
            self.check("J23", "full-history-gives-no-410", False, record)
        if record["start"] > self.final_phase_start and (record.get("is_party") or record["kind"] in ("listing", "statement", "submit")) and not (self.is_removed(self.get_member(record["node"])) and (record["kind"] == "submit" or "position" in response)):
            self.check("C16 J19 J20 J23", "own-history-is-served", code == 200, record)
        if code == 200 and "min_ledger_size" in record:
            self.check("E24", "read-reaches-min-ledger-size", response["checkpoint"]["ledger_size"] >= record["min_ledger_size"], record)
        if checkpoint := response.get("checkpoint"):
            self.check("A1 A2 B1 E15", "checkpoint-is-prefix-of-reference", checkpoint["ledger_size"] <= len(self.model.entries) and checkpoint["log_root"] == self.model.compute_root(checkpoint["ledger_size"])
                       and self.model.count_entries_before(parse_time(checkpoint["time"]) + 0.001) == checkpoint["ledger_size"], record)
            self.check("E1", "current-checkpoint-is-recent", not checkpoint.get("is_current") or record["start"] - parse_time(checkpoint["time"]) <= MAX_CHECKPOINT_AGE_S + 0.3, record)

    def check_checkpoint_sequences(self):
        self.known_sizes = {}
        for node in range(self.setup["node_count"]):
            records = sorted((record for record in self.records if record.get("node") == node and "height" in record.get("response", {}).get("checkpoint", {})), key=lambda record: record["end"])
            ends, latest_records = [record["end"] for record in records], []
            for record in records:
                previous = latest_records[-1] if latest_records and not self.has_fault(node, latest_records[-1]["start"], record["end"]) else record
                latest_records.append(max(record, previous, key=lambda candidate: candidate["response"]["checkpoint"]["height"]))
            self.known_sizes[node] = ends, latest_records
            for record in records:
                if earlier := self.find_earlier_checkpoint(record):
                    checkpoint, earlier_height = record["response"]["checkpoint"], earlier["response"]["checkpoint"]["height"]
                    self.check("A1 J1", "checkpoint-never-regresses", checkpoint["height"] >= earlier_height, record, earlier)
                    self.check("E1", "current-needs-checkpoint-after-start", not (checkpoint["is_current"] and checkpoint["height"] == earlier_height and self.has_interruption(node, earlier["end"], record["start"])), record, earlier)

    def find_healthy_intervals(self):
        """A node is healthy while its heartbeats come every second and have a checkpoint that is under 3 s old."""
        self.healthy_intervals = defaultdict(list)
        heartbeats = sorted((event["received"], record["node"]) for record in self.records_by_kind["events"] for event in record["events"]
                            if event.get("checkpoint", {}).get("is_current") and event["received"] - parse_time(event["checkpoint"]["time"]) < 3)
        for received, node in heartbeats:
            intervals = self.healthy_intervals[node]
            if intervals and received - intervals[-1][1] < 2.2 and not self.has_fault(node, intervals[-1][1], received, "start"):
                intervals[-1][1] = received
            else:
                intervals.append([received, received])

    def measure_healthy_time(self, node, start, end):
        return max((min(end, interval_end) - max(start, interval_start) for interval_start, interval_end in self.healthy_intervals[node]), default=0)

    def check_progress(self, key, observation, check_rule):
        record, request, result = observation
        node, status = record["node"], get_status(result)
        # A member without authority makes no progress.
        intervals = [(epoch.time, following.time) for epoch, following in zip(self.model.epochs, self.model.epochs[1:] + [self.model.epochs[-1]._replace(time=INFINITY)]) if not has_authority(epoch.members[key[0]])]
        if not request or any(record["start"] - 45 * (record["mode"] == "batch") < end + 1 and start < record["end"] + 13 for start, end in intervals):
            return
        if result.get("code") in ("syncing", "stalled", "overloaded") and not self.is_shutting_down(record) and "reference block" not in result["detail"] and not self.is_partitioned(record):
            check_rule("B2 B17", "healthy-node-refuses-nothing", self.measure_healthy_time(node, record["start"] - 12, record["end"] + 5) < 16.5, observation)
        if any(self.has_fault(node, record["start"] - 40, record["end"] + 13, action) for action in ("agent-pause", "agent-kill")):
            return
        has_old_key = record["mode"] == "batch" and "keys" in self.setup["options"]["governance"]
        if status == "pending" and not has_old_key and not self.has_fault(node, record["start"], INFINITY, self.outbox_loss_action):
            end = min((parse_time(entry["time"]) for entry in self.model.entries_by_key.get(key, []) + self.model.markers_by_key.get(key, [])), default=INFINITY)
            end = min(end, parse_time(result["expires_at"])) if self.model.activation_position or self.setup["options"]["timing"] != "default" else end
            end = min([end] + [start for start, _ in intervals if start > record["end"]])
            check_rule("A6 B6 D2", "acknowledged-attempt-ends-within-12-s", self.measure_healthy_time(node, record["end"], end) <= 12, observation)

    def find_earlier_checkpoint(self, record):
        """Return the response with the highest checkpoint that record's node gave, from the same disk, before record started."""
        ends, latest_records = self.known_sizes[record["node"]]
        index = bisect_left(ends, record["start"])
        return latest_records[index - 1] if index and not self.has_fault(record["node"], latest_records[index - 1]["start"], record["end"]) else None

    def check_memo(self, record, operation, entry=None):
        entry = entry or operation
        if entry["type"] in DECISION_TYPES and entry["status"] == "final" and record["kind"] != "receipt":
            entry = self.model.entries[entry["original_position"]]
        if entry["type"] not in ("transfer", "exchange", "return", "recall") or (entry.get("reason") == "DS02" and record["kind"] == "receipt"):
            return
        if self.get_member(record["node"]) not in (entry["debtor"], entry["creditor"]):
            self.check("H14", "memo-is-hidden-from-others", "memo" not in operation, record["node"], operation)
        elif requests := [observation.request for observation in self.observations.get((entry["debtor"], entry["id"]), []) if observation.request and not is_cancellation(observation)]:
            self.check("E23 H15 J19", "memo-equals-request", operation.get("memo") in {request.get("memo") for request in requests}, record["node"], operation)

    def check_operation(self, record, operation, is_immutable=False):
        """Compare an operation that has a final position or is expired with the reference ledger."""
        status, entries = operation["status"], self.model.entries
        self.check_memo(record, operation)
        is_unpaid, is_version_4 = status in ("rejected", "expired"), operation.get("position", -1) >= self.model.activation_position
        if "retry_id" in operation or (is_unpaid and is_version_4 and record["kind"] != "receipt"):
            self.check("D30", "retry-id-is-derived-from-unpaid-id", is_unpaid and operation.get("retry_id") == compute_retry_id(operation["id"]), self.summarize_record(record), operation)
        if status == "expired" and "position" not in operation:
            return self.check_expiry_report(record, operation)
        if status in ("pending", "tentative"):
            return
        entry = entries[operation["position"]] if operation["position"] < len(entries) else {}
        ignored_fields = {"time", "original_position"} - set(operation) if record["kind"] == "receipt" else ()
        if entry.get("is_cancellation") and operation["type"] != "cancellation":  # It shows the operation that the cancellation holds.
            ignored_fields = set(ENTRY_FIELDS) - {"id", "debtor", "time"}
        if "decision_deadline" in operation and (decision := self.model.decisions.get(operation["position"], {})).get("type") == "timeout":
            self.check("C13", "timeout-follows-reported-deadline", parse_time(decision["time"]) > parse_time(operation["decision_deadline"]), self.summarize_record(record), operation, decision)
        expected = entry.get("status"), entry.get("reason"), None
        if status != "reserved" and not is_immutable and (decision := self.model.decisions.get(operation["position"])):
            expected = "final" if decision["type"] == "acceptance" else "rejected", decision.get("reason"), decision["position"]
        if record["kind"] == "receipt" and operation["type"] == "open_account" and operation.get("reason") == "DUPL" and entry.get("reason") == "NARR":
            expected = status, "DUPL", None  # CHANGELOG.md states that receipts keep this reason.
        self.check("A1 D6 D29 E10 I1", "operation-equals-reference", all(operation.get(name) == entry.get(name) for name in ENTRY_FIELDS if name not in ignored_fields)
                   and (status, operation.get("reason"), operation.get("decision_position")) == expected, self.summarize_record(record), operation, entry)

    def check_expiry_report(self, record, operation):
        """An expiry without a position is one of protocol version 3, which a marker records."""
        key = operation["debtor"], operation["id"]
        self.check("D8 D29", "expired-id-has-no-entry", (key in self.model.retried_keys or not self.model.entries_by_key.get(key)) and (self.is_removed(key[0]) or parse_time(operation["expires_at"]) < record["end"]), self.summarize_record(record), operation)
        markers = self.model.markers_by_key.get(key, [])
        self.check("D33", "expiry-has-an-entry-or-marker", self.is_removed(key[0]) or any(operation.get("marker_position", marker["position"]) == marker["position"] for marker in markers), self.summarize_record(record), operation, markers)

    def summarize_record(self, record):
        return {name: round(value - self.setup["start_time"], 3) if name in ("start", "end") else value for name, value in record.items() if name in ("kind", "node", "path", "start", "end", "code", "cursor")}

    def describe_life_cycle(self, key, *marked):
        start_time, lines = self.setup["start_time"], [f"ID {key}"]

        def format_fields(fields):
            shown = {name: round(parse_time(value) - start_time, 3) if name in ("expires_at", "time", "settle_by") else value for name, value in fields.items()
                     if name in ("type", "debit_account", "amount", "expires_at", "time", "status", "position", "reason", "retry_of", "settle_by", "marker_position", "code", "detail", "is_cancellation")}
            return " ".join(f"{name}={value}" for name, value in shown.items())

        for observation in self.observations[key]:
            record = observation.record
            request = f"{record['path']} token={(record['token'] or '')[-4:]} {format_fields(observation.request)}" if observation.request else f"GET {record['query']}"
            lines.append(f"{'*' if any(observation is other for other in marked) else ' '} {record['start'] - start_time:8.3f}..{record['end'] - start_time:8.3f} node {record['node']} {request} -> {format_fields(observation.result)}")
        lines += ["  ledger " + format_fields(entry) for entry in sorted(self.model.entries_by_key.get(key, []) + self.model.markers_by_key.get(key, []), key=lambda entry: entry["position"])]
        return "\n      ".join(lines)

    def check_life_cycle(self, key, observations):
        observations.sort(key=lambda observation: observation.record["start"])
        entry = next(iter(self.model.entries_by_key.get(key, [])), None)

        def check_rule(promises, rule, holds, *marked):
            self.check(promises, rule, holds, *([] if holds else [self.describe_life_cycle(key, *marked)]))

        if key in self.model.retried_keys:
            return self.check_retried_id(key, observations, check_rule)
        for observation in observations:
            if self.is_previous_release(observation.record):
                continue
            record, request, result = observation
            status, code, earlier_checkpoint = get_status(result), result.get("code"), self.find_earlier_checkpoint(record)
            known_size = earlier_checkpoint["response"]["checkpoint"]["ledger_size"] if earlier_checkpoint else 0
            if status:
                self.check_operation(record, result)
                check_rule("D6", "id-is-not-reported-as-marker", result["type"] != "expiry_marker", observation)
            if status and request:
                check_rule("D4 D39", "response-has-content-of-request", has_same_content(request, result), observation)
            if status and request and record["mode"] == "single":
                check_rule("D27", "http-status-follows-status", (record["code"] == 200) == (status in TERMINAL_STATUSES), observation)
            if status and "wait=final" in record["path"] and status not in TERMINAL_STATUSES and not self.is_shutting_down(record):
                check_rule("D27 E4", "wait-holds-until-timeout", record["end"] - record["start"] > (3.9 if request else 1.9), observation)
            if request and "retry_of" in request:
                check_rule("D31", "retry-of-is-refused", status in (None, "final"), observation)
            if code == "id_conflict":
                others = [other for other in observations if other.request and not is_cancellation(other) and other.record["start"] < record["end"]]
                check_rule("D4 D17", "conflict-needs-other-content", not is_cancellation(observation) and any(get_content(request) != get_content(other.request) or has_earlier_deadline(request, other.request) for other in others), observation)
            if code == "history_pruned" and "position" in result:
                check_rule("D5 J24", "consumed-id-has-the-stated-position", any(other["position"] == result["position"] for other in [entry] * bool(entry) + self.model.markers_by_key.get(key, [])), observation)
            if code == "not_found" and not request:
                check_rule("E4 J24", "absence-is-true-of-its-checkpoint", not entry or entry["position"] >= result["checkpoint"]["ledger_size"], observation)
            if status and entry and entry["position"] < known_size:
                check_rule("A1 D29", "node-reports-its-final-entry", status not in ("pending", "tentative") and result.get("position") == entry["position"], observation)
            if status == "reserved":
                check_rule("E10", "look-up-shows-decision", not self.model.get_decision(result, known_size), observation)
            if status == "final" and result["type"] == "transfer":
                returns = self.model.returns.get(result["position"], [])
                totals = [0, *accumulate(cents for _, cents in returns)][sum(position < known_size for position, _ in returns):]
                check_rule("E10", "returned-amount-equals-model", parse_cents(result.get("returned_amount", "0")) in totals, observation)
            if code == "invalid_field" and result.get("field") == "id":
                check_rule("C25", "only-a-premature-id-is-invalid", get_id_time(key[1]) > record["start"] + self.model.max_lifetime_s - 21 or record["mode"] == "batch", observation)
            self.check_against_earlier_responses(observation, observations, check_rule)
            self.check_progress(key, observation, check_rule)
        self.check_resolution(key, observations, check_rule)

    def check_retried_id(self, key, observations, check_rule):
        attempts = sorted(self.model.entries_by_key.get(key, []) + self.model.markers_by_key.get(key, []), key=lambda entry: entry["position"])
        for observation in observations:
            record, _, result = observation
            if get_status(result) in ("rejected", "expired") and not self.is_previous_release(record):
                position = result.get("position", result.get("marker_position"))
                check_rule("K14", "retry-id-follows-the-last-attempt", "retry_id" not in result or position == attempts[-1]["position"], observation)
                accepted = [other for other in observations if other.record["end"] < record["start"] and other.request and other.result.get("retry_of", -1) >= (position or 0)]
                check_rule("K13", "no-unpaid-report-after-an-accepted-retry", not accepted or attempts[-1]["status"] != "final" or attempts[-1]["type"] == "expiry_marker" or self.get_member(record["node"]) != key[0], observation)
            if record["start"] > self.final_phase_start and self.get_member(record["node"]) == key[0] and result:
                check_rule("K14", "last-attempt-is-the-outcome", result.get("position", result.get("marker_position")) == attempts[-1]["position"], observation)

    def check_against_earlier_responses(self, observation, observations, check_rule):
        record, request, result = observation
        status, node, code, member = get_status(result), record["node"], result.get("code"), format_member(record["member"])
        same_disk = [other for other in observations if other.record["end"] < record["start"] and get_status(other.result) and other.record["node"] == node and not self.has_fault(node, other.record["start"], record["end"])]
        stored = [other for other in same_disk if other.result["status"] != "tentative"]
        if code == "not_found" and not request and stored:
            check_rule("D1 D2 J1", "acknowledged-id-is-not-forgotten", False, observation, stored[-1])
        self.counts["D1 D2 J1", "acknowledged-id-is-not-forgotten"] += bool(stored and not request)
        is_restricted_token = record["token"] and record["code"] in (401, 503)
        # Before version 4, a node withholds an unpaid outcome that a node of release 0.3.0 could still retry.
        is_version_3 = self.model.activation_position and code == "unavailable" and "attempt expired or lacked funds" in result["detail"]
        is_excused = result.get("status") == 429 or self.is_shutting_down(record) or is_restricted_token or is_version_3 or "retry_of" in (request or {}) or "version 4" in result.get("detail", "") or any(text in result.get("detail", "") for text in ("catching up from epoch", "still reserved when this member was removed", "last checkpoint is older than the maximum lifetime"))
        is_excused = is_excused or (code == "history_pruned" and (self.get_member(node) != member or "original_id" in (request or {})))
        is_excused = is_excused or (record.get("mode") == "batch" and (code == "key_not_authorized" or (code and not all(has_authority(epoch.members[member]) for epoch in self.model.epochs)))) or (code == "not_final" and any(map(is_cancellation, observations)))  # The request itself is invalid.
        consumed = [other for other in same_disk if other.result["status"] in (*TERMINAL_STATUSES, "reserved") and "position" in other.result]
        if consumed and result and (not request or has_same_content(request, consumed[0].result)):
            is_excused = is_excused or (code == "id_conflict" and all(other.result["status"] == "reserved" for other in consumed) and has_earlier_deadline(request or {}, consumed[0].result))
            check_rule("D4 E3", "repeat-returns-stored-state", is_excused or (status not in (None, "pending", "tentative") and result.get("position") == consumed[0].result["position"]), observation, consumed[0])
        requests = [other.request for other in observations if other.request and not is_cancellation(other)]
        if request and result and not consumed and any(other.request == request for other in stored) and all(get_content(other) == get_content(request) for other in requests):
            check_rule("D4", "repeat-of-acknowledged-request-is-not-refused", status or is_excused or code in ("outcome_unknown", "outdated_signature", "history_pruned") or (code == "approval_declined" and self.is_declined(request["id"], record)), observation)
        if status == "pending" and (pending := [other for other in stored if other.result["status"] == "pending"]) and not any(map(is_cancellation, observations)) and record.get("mode") != "batch" and not self.is_previous_release(pending[0].record):
            is_cancelled_by_revocation = result["type"] == "cancellation" and self.has_key_revocation(pending[0].record, record)
            check_rule("D31", "repeat-keeps-the-stored-expiry", is_cancelled_by_revocation or pending[0].result["expires_at"] == result["expires_at"], observation, pending[0])

    def check_resolution(self, key, observations, check_rule):
        for final in observations:
            node = final.record["node"]
            if final.record["start"] < self.final_phase_start or not final.result or (self.is_removed(self.get_member(node)) and (self.get_member(node) != key[0] or "still reserved" in final.result.get("detail", ""))):
                continue
            acknowledged = [other for other in observations if other.record["node"] == node and other.request and get_status(other.result) not in (None, "tentative") and not self.has_fault(node, other.record["start"], INFINITY, self.outbox_loss_action)]
            is_excused = (self.may_have_pruned(node, key[0]) and final.record["code"] == 410) or (final.result.get("code") == "outdated_signature" and all(other.record["mode"] == "batch" for other in acknowledged))
            if get_status(final.result) == "pending" and "position" not in final.result and acknowledged and self.get_member(node) != key[0] and parse_time(final.result["expires_at"]) + 12 > final.record["start"]:
                is_excused = any(epoch.members[key[0]] != self.model.epochs[0].members[key[0]] for epoch in self.model.epochs)  # A batch without authority waits for its expiry.
            if acknowledged or get_status(final.result):
                check_rule("D2 D33 D37", "acknowledged-id-becomes-terminal", get_status(final.result) in TERMINAL_STATUSES or is_excused, final)
            if self.get_member(node) == key[0] and (entries := self.model.entries_by_key.get(key)):
                check_rule("D29 J19 J20 J23", "final-look-up-has-the-entry", final.result.get("position") == entries[0]["position"] and get_status(final.result), final)

    def check_entry_has_request(self, entry):
        if entry["type"] in ("timeout", "governance", "expiry_marker", "token_revocation", "fence") or (entry["type"] == "note" and "label" not in entry):
            return
        key, unix_s = (entry["debtor"], entry["id"]), parse_time(entry["time"])
        observations = [observation for observation in self.observations.get(key, []) if observation.request and observation.record["start"] < unix_s + 21]
        cutoffs = [epoch for epoch in self.model.cutoffs[key[0]] if epoch.first_position <= entry["position"]]

        def check_rule(promises, rule, holds):
            self.check(promises, rule, holds, *([] if holds else [self.describe_life_cycle(key), [(epoch.first_position, round(epoch.time - self.setup["start_time"], 1)) for epoch in cutoffs]]))

        causes = [observation for observation in observations if not is_cancellation(observation) and has_same_content(observation.request, entry)]
        if entry["is_cancellation"] and any(record["id"] == entry["id"] for record in self.records_by_kind["decision"]):  # A decline, or the revocation of its approver.
            return
        if entry["type"] == "cancellation" and not observations and cutoffs:  # That of a barrier's note.
            return
        if not self.check("A3 C3 C24", "entry-has-a-request", observations if entry["type"] == "cancellation" else causes, entry):
            return
        if entry["is_cancellation"]:
            causes = [observation for observation in observations if not is_refusal(observation) or self.may_follow_admission(observation)]
            return check_rule("C23 D5 D32", "cancellation-has-a-cause", any(is_cancellation(cause) or (cutoffs and self.may_precede_cutoff(cause, cutoffs[-1])) for cause in causes))
        causes = [cause for cause in causes if not is_refusal(cause) or self.may_follow_admission(cause)]
        check_rule("D5", "refused-request-takes-no-position", causes)
        causes = [cause for cause in causes if all(parse_time(cause.request[name]) == parse_time(entry[name]) for name in ("expires_at", "settle_by") if name in cause.request and name in entry and entry["type"] != "acceptance")
                  and ("settle_by" in cause.request and entry["type"] != "exchange") == ("settle_by" in entry)]  # An exchange cannot execute after its expiry, so it omits settle_by.
        check_rule("D14 C21", "entry-has-requested-expiry-and-settle-by", causes)
        check_rule("D31", "retry-of-starts-no-attempt", not causes or any("retry_of" not in cause.request for cause in causes))
        entry["causes"] = causes
        if entry.get("is_cut_off"):
            check_rule("C5 C23", "ds02-has-a-cause", cutoffs and any(self.may_precede_cutoff(cause, cutoffs[-1]) for cause in causes))
        elif cutoffs and causes and entry["status"] not in ("rejected", "expired"):
            restored_time = next((epoch.time for epoch in self.model.epochs if epoch.first_position > cutoffs[-1].first_position and has_authority(epoch.members[key[0]])), INFINITY)
            check_rule("C23", "payment-admitted-before-cutoff-never-pays", any(parse_time(cause.record["reference"]["time"]) >= cutoffs[-1].time if "reference" in cause.record else get_latest_admission_time(cause) > restored_time for cause in causes))
        if entry["type"] == "exchange":
            check_rule("C9", "exchange-has-an-offer", self.find_offers(entry))

    def may_follow_admission(self, observation):
        """A request that waits gets these errors also after its node has stored it."""
        return observation.result["code"] in ("id_conflict", "history_pruned") and ("wait=" in observation.record["path"] or observation.record["end"] - observation.record["start"] > 0.1)

    def may_precede_cutoff(self, observation, cutoff):
        record = observation.record
        if "reference" in record:
            return parse_time(record["reference"]["time"]) < cutoff.time
        earlier = self.find_earlier_checkpoint(record)
        return not earlier or parse_time(earlier["response"]["checkpoint"]["time"]) <= cutoff.time + 1

    def find_offers(self, entry):
        if not hasattr(self, "offers"):
            self.offers = defaultdict(list)
            for record in self.records_by_kind["offer"]:
                self.offers[record["body"]["debtor"], record["body"]["id"]].append(record)
        return [record for record in self.offers[entry["debtor"], entry["id"]] if record["code"] == 200 and record["response"]["signature"].startswith(entry["counter_leg"]["signature"])
                and has_same_content(remove_fields(record["body"], "memo"), entry) and all(entry["counter_leg"][name] == value for name, value in record["body"]["counter_leg"].items())
                and parse_time(record["body"]["expires_at"]) == parse_time(entry["expires_at"])]

    def check_offers(self, record, page):
        if "incomplete_reason" in page or "next_cursor" in page:
            return
        listed = {(offer["id"], parse_time(offer["expires_at"])) for offer in page["offers"]}
        listed_ids = {operation_id for operation_id, _ in listed}
        missing = [offer["body"] for offer in self.records_by_kind["offer"] if offer["code"] == 200 and offer["end"] < record["start"] and format_member(offer["member"]) == self.get_member(record["node"])
                   and offer["body"]["id"] not in listed_ids and parse_time(offer["body"]["expires_at"]) > record["end"] + 21]
        self.check("E26", "offer-list-is-complete", not missing, self.summarize_record(record), missing[:1])

    def check_tokens(self):
        tokens = {record["serial"]: record for record in self.records_by_kind["token"] if record["code"] == 200}
        revocations = {serial: [other for other in self.records_by_kind["revocation"] if (other["member"], other["name"]) == (token["member"], token["body"]["name"])] for serial, token in tokens.items()}
        # The end of the first successful revocation that started after the creation, and the start of the first one that can have ended the token.
        revoked_times = {serial: min((other["end"] for other in revocations[serial] if other["code"] == 200 and other["start"] > token["end"] and not self.is_previous_release(other)), default=INFINITY) for serial, token in tokens.items()}
        valid_times = {serial: min((other["start"] for other in revocations[serial] if other["end"] > token["start"] or other["code"] != 200 and not any(later["code"] == 200 and other["end"] < later["end"] < token["start"] for later in revocations[serial])), default=INFINITY) for serial, token in tokens.items()}
        for serial, token in tokens.items():  # A parent precedes its descendants.
            if parent := token["token"]:
                revoked_times[serial], valid_times[serial] = min(revoked_times[serial], revoked_times[parent]), min(valid_times[serial], valid_times[parent])
        check_approvals(self, tokens, revoked_times)
        for record in self.records:
            if serial := record.get("token"):
                if record["start"] > revoked_times[serial] + 12 and record["code"]:
                    items = list_results(record["response"], 1)
                    self.check("H4 H11", "revoked-token-starts-no-payment", record["code"] >= 400 or (record["kind"] == "submit" and all(get_status(item) != "pending" for item in items)) or self.repeats_only(record), record)
                if record["end"] < valid_times[serial] and (record["node"] == tokens[serial]["node"] or record["start"] > tokens[serial]["end"] + 12):
                    self.check("H9 H10", "valid-token-is-authenticated", record["code"] != 401, self.summarize_record(record), tokens[serial], revocations[serial][-3:])
        spent_cents = Counter()
        for entry in self.model.entries:
            serials = {cause.record["token"] for cause in entry.get("causes", [])}
            counter_serials = {offer["token"] for offer in self.find_offers(entry)} if entry["type"] == "exchange" else set()
            is_paid, unix_s, key = entry["status"] in ("final", "reserved"), parse_time(entry["time"]), (entry["debtor"], entry["id"])
            for used in serials, counter_serials:
                if is_paid and used and None not in used:
                    holds = unix_s <= max(revoked_times[serial] for serial in used)
                    self.check("H24", "nothing-pays-after-its-token-is-revoked", holds, *([] if holds else [self.describe_life_cycle(key), [revoked_times[serial] - self.setup["start_time"] for serial in used]]))
            if is_paid and len(serials) == 1 and (serial := next(iter(serials))) and "limits" in tokens[serial]["body"] and tokens[serial]["body"]["name"].startswith("token-") and entry["type"] in ("transfer", "exchange", "return"):
                spent_cents[serial] += parse_cents(entry["amount"]) * (self.model.decisions.get(entry["position"], {"type": "acceptance"})["type"] == "acceptance")
                self.check("H5 H6", "payment-is-within-its-token-limit", parse_cents(entry["amount"]) <= parse_cents(TOKEN_PAYMENT_LIMIT), entry["id"])
            # From version 5 on, a fence or cutoff of a reserved transfer's debtor also rejects its acceptance.
            if entry["type"] == "acceptance" and self.model.get_epoch(entry["position"]).version >= 5:
                original = self.model.entries[entry["original_position"]]
                if self.model.is_cut_off_between(original, entry["position"]):
                    continue
                if self.model.get_epoch(original["position"]).version >= 5:
                    counter_serials = {cause.record["token"] for cause in original.get("causes", [])}
            if (entry["status"], entry.get("reason")) == ("rejected", "DS02") and not entry["is_cancellation"] and not entry["is_cut_off"] and serials and not self.model.suspensions[entry.get("creditor", key[0])] and parse_time(entry["expires_at"]) > self.model.max_version_3_expiry * (entry["type"] == "exchange"):
                subject = self.model.entries[entry["original_position"]] if entry["type"] == "acceptance" else entry
                counter_serials |= {record["token"] for record in self.records_by_kind["decision"] if record["id"] == subject["id"]}
                holds = any(serial and valid_times[serial] < unix_s + 1 for serial in serials | counter_serials)
                self.check("H24 D5", "fence-ends-only-revoked-tokens", holds, *([] if holds else [self.describe_life_cycle(key)]))
        for serial, cents in spent_cents.items():
            self.check("H5 H10", "payments-are-within-the-daily-limit", cents <= parse_cents(TOKEN_DAILY_LIMIT), tokens[serial], cents)

    def repeats_only(self, record):
        """Return whether each ID of a submission had an earlier request."""
        items = [] if record["kind"] != "submit" else [record["body"]] if record["mode"] == "single" else record["body"][record["resource"]]
        return bool(items) and all(any(other.request and other.record["start"] < record["start"] for other in self.observations[format_member(record["member"]), item["id"]]) for item in items)

    def check_equal_payments(self):
        groups = defaultdict(list)
        for record in self.records_by_kind["submit"]:
            if "group" in record:
                groups[record["group"]].append((record, next(iter(self.model.entries_by_key.get((format_member(record["member"]), record["body"]["id"]), [])), {})))
        for members in groups.values():
            paid_count = sum(entry.get("status") == "final" for _, entry in members)
            self.check("G29 G31 G32", "equal-payments-pay-once", paid_count <= 1, [entry for _, entry in members])
            is_refused = any(record["response"].get("code") == "equal_payment" or entry.get("reason") == "AM05" for record, entry in members)
            self.check("G31 G32", "equal-payment-refusal-needs-a-payment", paid_count or not is_refused, members)
        for entry in self.model.entries:
            if entry["status"] == "rejected" and entry["reason"] in ("AM05", "FF01") and entry["type"] != "governance":
                self.check("C5 G31", "am05-and-ff01-need-a-duplicate-check", any("duplicate_check" in cause.request for cause in entry.get("causes", [])), entry)

    def check_row_order(self):
        """The rows of a bulk request, and of requests that `after` links, must execute in their stated order."""
        parts_by_series = defaultdict(dict)
        # Release 0.3.0 lacks `after`, and reorders rows that commute.
        skipped_series = {record.get("series") for record in self.records_by_kind["submit"] if self.is_previous_release(record)} | {None}
        for record in self.records_by_kind["submit"]:
            if record.get("series") not in skipped_series:
                parts_by_series[format_member(record["member"]), record["series"]][record["part"]] = record["body"]["transfers"]
            if record["mode"] == "bulk" and record["resource"] == "transfers" and "results" in record["response"]:
                self.check_postponed_rows(record)
            if record.get("after") and any(result.get("code") == "unknown_preceding_id" for result in list_results(record["response"], 1)):
                self.check_unknown_preceding_id(record)
        for (member, _), parts in parts_by_series.items():
            rows = {row["id"]: part for part in sorted(parts, reverse=True) for row in parts[part]}
            entries = [entry for operation_id in dict.fromkeys(row["id"] for part in sorted(parts) for row in parts[part]) for entry in self.model.entries_by_key.get((member, operation_id), [])
                       if entry["status"] != "expired" and not entry["is_cancellation"]]
            for earlier, later in zip(entries, entries[1:]):
                promises, rule = ("D18", "rows-execute-in-their-order") if rows[earlier["id"]] == rows[later["id"]] else ("D36", "rows-execute-after-the-preceding-request")
                holds = earlier["position"] < later["position"] or "DS02" in (earlier.get("reason"), later.get("reason"))
                self.check(promises, rule, holds, *([] if holds else [self.describe_life_cycle((member, entry["id"])) for entry in (earlier, later)]))

    def check_postponed_rows(self, record):
        """The repeat of the request sends a row that was refused retryably, so no later row may leave before it."""
        refusal, member = None, format_member(record["member"])
        for row, result in zip(record["body"]["transfers"], list_results(record["response"], 0)):
            is_new = all(other.record["start"] >= record["start"] for other in self.observations[member, row["id"]] if other.request and "code" not in other.result and other.record.get("error") != "ConnectionRefusedError")
            if refusal and is_new:
                self.check("D18", "no-row-overtakes-a-postponed-row", not get_status(result), self.summarize_record(record), refusal, result)
            refusal = refusal or (result if is_new and result.get("retryable") and "attempt expired or lacked funds" not in result["detail"] and "later one" not in result["detail"] else None)

    def check_unknown_preceding_id(self, record):
        key = format_member(record["member"]), record["after"]
        entry = next(iter(self.model.entries_by_key.get(key, [])), None)
        is_known = any(other.request and other.record["node"] == record["node"] and other.record["end"] < record["start"] and get_status(other.result) not in (None, "tentative")
                       and not self.has_fault(record["node"], other.record["start"], record["end"]) for other in self.observations[key])
        is_unusable = not entry or entry["status"] == "expired" or entry.get("reason") == "DS02" or any(map(is_cancellation, self.observations[key]))
        is_unusable = is_unusable or any(record["start"] - 60 < epoch.time < record["end"] for epoch in self.model.cutoffs[key[0]])  # The node has replaced the attempt by its cancellation.
        self.check("D36", "known-preceding-id-is-accepted", is_unusable or not is_known, self.summarize_record(record), *([] if is_unusable or not is_known else [self.describe_life_cycle(key)]))

    def check_ledger(self, record, page):
        self.check("E15", "page-is-contiguous", [entry["position"] for entry in page["entries"]] == list(range(record["position"], record["position"] + len(page["entries"]))), self.summarize_record(record))
        for entry in page["entries"]:
            self.check_operation(record, entry, is_immutable=True)

    def check_receipt(self, record, receipt):
        self.check_operation(record, receipt)
        self.check("I1 I10", "receipt-is-of-requested-entry", (receipt["id"], receipt["position"]) == (record["id"], record.get("position", receipt["position"])), self.summarize_record(record))

    def check_id_listing(self, record, page):
        entries = self.model.entries_by_key.get((self.get_member(record["node"]), record["id"]), [])
        is_required = any(entry["type"] == "transfer" and not entry["is_cancellation"] and entry["position"] < page["checkpoint"]["ledger_size"] for entry in entries)
        self.check("E16 J24", "id-listing-has-the-transfer", page["transfers"] or not is_required, record)
        for transfer in page["transfers"]:
            self.check_operation(record, transfer)

    def check_search(self, record, page):
        entries = self.model.entries_by_key.get((self.get_member(record["node"]), record["id"]), [])
        is_required = any(entry["type"] == "transfer" and not entry["is_cancellation"] and entry["position"] < page["checkpoint"]["ledger_size"] for entry in entries)
        self.check("G28", "search-finds-the-id", not is_required or any(transfer["id"] == record["id"] for transfer in page["transfers"]), record, entries)
        for transfer in page["transfers"]:
            self.check_operation(record, transfer)

    def check_known(self, record, response):
        known_size = self.model.count_entries_before(record["start"] - MAX_CHECKPOINT_AGE_S - 20)
        for operation_id in record["ids"]:
            key = self.get_member(record["node"]), operation_id
            self.check("E19", "known-ids-include-old-entries", operation_id in response["ids"] or not any(entry["position"] < known_size for entry in self.model.entries_by_key.get(key, [])), record)

    def check_account(self, record, member, account, ledger_size):
        key = member, account["account"]
        self.check("E14 C1", "balance-equals-model", (parse_cents(account["balance"]), parse_cents(account["reserved_amount"]))
                   == (self.model.get_balance(key, ledger_size), self.model.get_reserved_amount(key, ledger_size)), record)

    def check_balance(self, record, account):
        self.check_account(record, account["member"], account, account["checkpoint"]["ledger_size"])

    def check_positions(self, record, page):
        member, start = self.get_member(record["node"]), self.model.count_entries_before(parse_time(record["query"]["from"]))
        for account in page["positions"]:
            self.check_account(record, member, account, page["checkpoint"]["ledger_size"])
            opening_cents = self.model.get_balance((member, account["account"]), start)
            self.check("E17", "position-equals-model", (parse_cents(account["opening_balance"]), parse_cents(account["net_change"])) == (opening_cents, parse_cents(account["balance"]) - opening_cents),
                       self.summarize_record(record), account, opening_cents)

    def check_statement(self, record, page):
        query, ledger_size, account = record["query"], page["checkpoint"]["ledger_size"], (page["member"], page["account"])
        start = max(int(query.get("cursor", 0)), self.model.count_entries_before(parse_time(query["from"])) if "from" in query else 0)
        end = min(ledger_size, self.model.count_entries_before(parse_time(query["to"])) if "to" in query else INFINITY)
        self.check("E13", "closed-period-is-final", "to" not in query or self.model.count_entries_before(parse_time(query["to"])) <= ledger_size, self.summarize_record(record))
        lines = self.model.lines[account]
        expected = lines[bisect_left(lines, (start,)):bisect_left(lines, (min(end, int(page.get("next_cursor", end))),))]
        actual = [(line["position"], parse_cents(line["amount"]) * (1 if line["direction"] == "credit" else -1), parse_cents(line["balance"])) for line in page["entries"]]
        opening_cents = self.model.get_balance(account, min(start, ledger_size))
        self.check("E12 J20", "statement-equals-model", (actual, parse_cents(page["opening_balance"]), parse_cents(page["closing_balance"])) == (expected, opening_cents, expected[-1][2] if expected else opening_cents),
                   self.summarize_record(record), page["opening_balance"], page["closing_balance"], opening_cents, actual[:4], expected[:4], len(actual), len(expected), page["checkpoint"])
        for line in page["entries"]:
            entry = self.model.entries[line["position"]]
            self.check("E10 J20", "statement-line-equals-entry", all(line[name] == entry[name] for name in ("id", "time", "type", "debtor")), line, entry)
            self.check_memo(record, line, entry)

    def list_open_reservations(self, ledger_size):
        return [self.model.entries[position] for position in self.model.deadlines if position < ledger_size <= self.model.decisions.get(position, {"position": INFINITY})["position"]]

    def check_reservations(self, record, page):
        expected = [entry["position"] for entry in self.list_open_reservations(page["checkpoint"]["ledger_size"])
                    if entry["creditor"] == self.get_member(record["node"]) and int(record["query"].get("cursor", 0)) <= entry["position"] < int(page.get("next_cursor", 1 << 62))]
        self.check("E11", "reservations-equal-model", [transfer["position"] for transfer in page["reservations"]] == expected, record, expected)
        for transfer in page["reservations"]:
            self.check_operation(record, transfer)

    def check_listing(self, record, page):
        query, member, ledger_size, status = record["query"], self.get_member(record["node"]), page["checkpoint"]["ledger_size"], record["query"].get("status")

        def is_selected(entry):
            direction, counterparty = ("outgoing", entry["creditor"]) if entry["debtor"] == member else ("incoming", entry["debtor"])
            return member in (entry["debtor"], entry["creditor"]) and query.get("direction", direction) == direction and query.get("counterparty", counterparty) == counterparty

        for transfer in page["transfers"]:
            self.check_operation(record, transfer)
            allowed_statuses = {None: None, "pending": ("pending", "tentative"), "reserved": None}.get(status, (status,))
            self.check("E16", "listed-transfer-matches-filter", is_selected(transfer) and (not allowed_statuses or transfer["status"] in allowed_statuses), self.summarize_record(record), transfer)
        actual = [transfer.get("position") for transfer in page["transfers"]]
        if status == "reserved" and "cursor" not in query:
            entries = [entry for entry in self.list_open_reservations(ledger_size) if is_selected(entry)]
            expected = [entry["position"] for entry in sorted(entries, key=lambda entry: (entry["debtor"] == member, entry["id"] if entry["debtor"] == member else "", entry["position"]))]
            self.check("E16", "reserved-listing-equals-model", actual == expected[:query["limit"]], self.summarize_record(record), actual, expected[:50])
        if status in (None, "final", "rejected") or (status == "expired" and not self.model.activation_position and not self.is_removed(member)):  # Expiries without a position have other cursors.
            entries, expected, cursors = self.model.entries_by_member[member], [], [int(text.removeprefix("marker-")) for text in (query.get("cursor", str(ledger_size)), page.get("next_cursor", "-1"))]
            index = bisect_right(entries, min(ledger_size - 1, cursors[0]), key=lambda entry: entry["position"])
            while index and entries[index - 1]["position"] > cursors[1]:
                index -= 1
                entry, outcome = entries[index], entries[index]["status"]
                if status and entry["type"] in DECISION_TYPES and outcome == "final":
                    entry, outcome = self.model.entries[entry["original_position"]], "final" if entry["type"] == "acceptance" else "rejected"
                if entry["type"] == query.get("type", "transfer") and status in (None, outcome) and is_selected(entry):
                    expected.append(entry["position"])
            undetermined_ids = {transfer["id"] for transfer in page.get("undetermined", [])}
            expected = [position for position in expected if self.model.entries[position]["id"] not in undetermined_ids and (position in actual or self.model.get_key(self.model.entries[position]) not in self.model.retried_keys)]
            actual = [position for position in actual if position is None or position < ledger_size]  # The listing of expiries reads a later checkpoint than it states.
            cancelled = [position for position in actual if position is not None and self.model.entries[position]["is_cancellation"]]
            actual = [position for position in actual if position not in cancelled]
            self.check("E16 J20", "listing-equals-model", actual == expected, self.summarize_record(record), [self.model.entries[position] for position in sorted(set(actual) - set(expected) - {None})[:1]],
                       [self.model.entries[position] for position in sorted(set(expected) - set(actual))[:1]], page.get("next_cursor"), ledger_size)
        if status in ("expired", "pending") and record["start"] > self.final_phase_start:
            self.check_complete_listing(record, page)

    def check_complete_listing(self, record, page):
        member = self.get_member(record["node"])
        if record["query"]["status"] == "pending":
            self.check("D2", "nothing-stays-pending", not page["transfers"], *[self.describe_life_cycle((member, transfer["id"])) for transfer in page["transfers"][:1]])
        elif "next_cursor" not in page:
            listed = Counter(transfer["id"] for other in self.records_by_kind["listing"] if other["series"] == record["series"] for transfer in other["response"]["transfers"])
            for entry in self.model.entries_by_member[member]:
                key = self.model.get_key(entry)
                is_transfer = any(observation.record.get("resource") == "transfers" for observation in self.observations.get(key, []))
                if key[0] == member and is_transfer and key not in self.model.retried_keys and (entry["status"] == "expired" or entry["attempt_expiry"]):
                    self.check("E16 D33", "expired-listing-has-each-id-once", listed[key[1]] == 1, record["node"], listed[key[1]], *([] if listed[key[1]] == 1 else [self.describe_life_cycle(key)]))

    def classify_entry(self, entry, member):
        if entry["type"] == "expiry_marker" or entry["status"] in ("rejected", "expired"):
            return "rejection" if entry["status"] == "rejected" else "expiry"
        signs = {cents > 0 for owner, _, _, cents in list_postings(entry) if owner == member}
        if entry["status"] == "reserved" and entry["creditor"] == member:
            return "reservation"
        return "debit_and_credit" if len(signs) == 2 else "applied" if not signs else "credit" if True in signs else "debit"

    def check_event_streams(self):
        expiry_counts = defaultdict(Counter)
        self.events_by_member = {member: [entry for entry in entries if entry["status"] != "expired" or entry["debtor"] == member] for member, entries in self.model.entries_by_member.items()}
        for record in self.records_by_kind["events"]:
            member, tentative, own_debit = format_member(record["member"]), {}, None
            entries, cursor = self.events_by_member[member], record["cursor"]
            for event in record["events"]:
                operation, name = event.get("data", {}), event.get("data", {}).get("event")
                start, end = int((event["id"] if cursor == "latest" else cursor).split("-")[0]), int(event["id"].split("-")[0])
                passed = entries[bisect_left(entries, start, key=lambda entry: entry["position"]):bisect_left(entries, end, key=lambda entry: entry["position"])]
                is_local_expiry = name == "expiry" and "marker_position" not in operation and "position" not in operation
                is_final = name not in (None, "start", "tentative", "reversal") and not is_local_expiry
                is_own_reservation = is_final and operation.get("status") == "reserved" and operation["debtor"] == operation["creditor"] == member
                if is_own_reservation and name == "debit":
                    self.check("E8", "own-debit-arrives-once-and-skips-nothing", not passed and end == operation["position"] and own_debit != (operation["id"], operation["position"]) and cursor != event["id"], self.summarize_record(record), event)
                    own_debit, cursor = (operation["id"], operation["position"]), event["id"]
                    continue
                if is_own_reservation:
                    is_resumed = own_debit is None and record["cursor"].startswith(f"{operation['position']}-0") and not record["cursor"].startswith(f"{operation['position']}-0-")
                    self.check("E8", "own-reservation-follows-its-debit", is_resumed or own_debit == (operation["id"], operation["position"]), self.summarize_record(record), event)
                actual = [(operation.get("position", operation.get("marker_position")), name)] * is_final
                self.check("D33 D39 E5 E6 E7 E8 J20", "events-are-complete-and-ordered", start <= end and actual == [(entry["position"], self.classify_entry(entry, member)) for entry in passed],
                           self.summarize_record(record), cursor, event, [entry["position"] for entry in passed][:5])
                cursor, key = event["id"], (operation.get("debtor"), operation.get("id"), operation.get("retry_of"))
                if is_final or is_local_expiry:
                    self.check_operation(record, operation, is_immutable=True)
                if is_final and operation["status"] == "reserved" and operation["debtor"] == member and not is_own_reservation:
                    self.check("E8", "reserved-transfer-is-debit-of-debtor", "debit" in name, self.summarize_record(record), event)
                if name == "expiry":
                    expiry_counts[record["consumer"]][operation["id"], operation["expires_at"], operation.get("retry_of")] += 1
                    self.check("E5", "expiry-event-arrives-once", not record["is_pinned"] or expiry_counts[record["consumer"]][operation["id"], operation["expires_at"], operation.get("retry_of")] == 1
                               or self.has_fault(record["node"], 0, record["end"]), self.summarize_record(record), event, self.describe_life_cycle(key[:2]))
                if name == "tentative":
                    self.check("B4 A4", "tentative-event-is-announced-once", key not in tentative, self.summarize_record(record), event)
                    tentative[key] = operation
                elif name == "reversal":
                    self.check("B4 A4", "reversal-follows-tentative-event", tentative.pop(key, None), self.summarize_record(record), event)
                elif is_final and tentative:
                    announced = tentative.pop(key, operation)
                    self.check("B4 A4", "changed-position-is-reversed-first", all(announced.get(field) == operation.get(field) for field in ("position", "reason"))
                               and all(other["position"] >= end for other in tentative.values()), self.summarize_record(record), event)
                if heartbeat := event.get("checkpoint"):
                    self.check("E1", "current-heartbeat-is-recent", not heartbeat["is_current"] or record["start"] - parse_time(heartbeat["time"]) <= MAX_CHECKPOINT_AGE_S + 0.3, self.summarize_record(record), event)
        self.check_consumers(expiry_counts)

    def check_consumers(self, expiry_counts):
        late_consumers = {record["consumer"] for record in self.records_by_kind["events"] if record["cursor"] == "latest"}
        for consumer, record in {record["consumer"]: record for record in self.records_by_kind["events"]}.items():
            member, cursor = format_member(record["member"]), record["events"][-1]["id"] if record["events"] else record["cursor"]
            is_at_head = cursor == "latest" or int(cursor.split("-")[0]) > self.events_by_member[member][-1]["position"]
            if record["is_pinned"] and not self.is_retired(record) and not self.is_removed(self.get_member(record["node"])) and self.check("E5 J19", "consumer-reaches-the-head", is_at_head, self.summarize_record(record), record["response"]) and consumer not in late_consumers:
                expired_ids = {operation_id for operation_id, _, _ in expiry_counts[consumer]}
                for key, observations in self.observations.items():
                    reports = [other for other in observations if key[0] == member and other.record["node"] == record["node"] and get_status(other.result) == "expired" and other.result["type"] != "note"]
                    if any("marker_position" in other.result or "position" in other.result or not self.has_fault(record["node"], other.record["start"], INFINITY) for other in reports):
                        self.check("E5 E8 D33", "reported-expiry-has-an-event", key[1] in expired_ids, *([] if key[1] in expired_ids else [record["node"], self.describe_life_cycle(key)]))

    def print_report(self, example_count):
        faults = Counter(fault.get("cause", fault["action"]) for fault in self.records_by_kind["fault"])
        print(f"{sum('start' in record for record in self.records)} requests, {len(self.observations)} IDs, {len(self.model.entries)} entries (version 4 from position {self.model.activation_position}), "
              f"version 5 from {next((epoch.first_position for epoch in self.model.epochs if epoch.version >= 5), None)}, {len(self.model.epochs)} epochs, {sum(map(len, self.model.cutoffs.values()))} cutoffs, {len(self.counts)} rules, "
              f"{len(self.setup['partitions']) // 2} partitions, faults {dict(faults)}")
        print("entries:", dict(Counter("cancellation" if entry["is_cancellation"] else entry["type"] + "/" + entry["status"] for entry in self.model.entries)))
        print("rejections:", dict(Counter(entry["reason"] for entry in self.model.entries if entry["status"] == "rejected" and not entry["is_cancellation"])))
        print("errors:", dict(Counter(observation.result["code"] for observations in self.observations.values() for observation in observations if "code" in observation.result)))
        for (promises, rule), count in sorted(self.counts.items()):
            violations = self.violations.get((promises, rule), [])
            print(f"{promises:44} {rule:60} {count:8} " + (f"{len(violations)} VIOLATED" if violations else "holds"))
            for evidence in violations[:example_count]:
                print("    " + " | ".join(item[:5000] if isinstance(item, str) else json.dumps(remove_fields(item, "causes") if isinstance(item, dict) else item, default=str)[:1100] for item in evidence))
