#!/usr/bin/env python3
"""List permanent refusals after which the same request succeeded or an earlier one paid, and late timeouts. For review, since some are documented. Usage: refusals.py RECORD..."""
import re
import sys
from collections import defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
from checker import Checker, get_status, is_cancellation, is_refusal, parse_time, read_record  # noqa: E402

examples = defaultdict(list)
for path in sys.argv[1:]:
    checker = Checker(read_record(Path(path)))
    checker.check_record()
    for key, observations in checker.observations.items():
        entry = next(iter(checker.model.entries_by_key.get(key, [])), {})
        for refusal in observations:
            if refusal.result.get("retryable") is not False or not refusal.request:
                continue
            label = refusal.result["code"], re.sub(r'[0-9a-f-]{36,64}|"[^"]*"|[0-9][0-9.:TZ-]*', "#", refusal.result["detail"])[:110]
            same = [other for other in observations if other.request == refusal.request and other.record["token"] == refusal.record["token"] and other.record["mode"] == refusal.record["mode"] or other.request == refusal.request and "batch" not in (other.record["mode"], refusal.record["mode"]) and other.record["token"] == refusal.record["token"]]
            if entry.get("status") in ("final", "reserved") and any(other.record["end"] < refusal.record["start"] and get_status(other.result) for other in same):
                examples["acknowledged, refused, paid", *label].append(checker.describe_life_cycle(key, refusal))
            elif entry.get("status") in ("final", "reserved") and any(other.record["start"] > refusal.record["end"] and get_status(other.result) for other in same):
                examples["refused, then accepted", *label].append(checker.describe_life_cycle(key, refusal))
    delays = [(round(parse_time(decision["time"]) - checker.model.deadlines[position], 1), round(checker.model.deadlines[position] - checker.setup["start_time"])) for position, decision in checker.model.decisions.items() if decision["type"] == "timeout"]
    print(path, "latest timeouts (delay, deadline):", sorted(delays)[-4:])
for label, cycles in sorted(examples.items()):
    print(len(cycles), label)
    if label[1] not in ("approval_required", "unauthenticated", "unknown_preceding_id"):
        print("   ", "\n".join(line[:260] for line in min(cycles, key=len).splitlines()[:9]))
