#!/usr/bin/env python3
"""Print the stalls of the ledger and each node's slow recoveries in a record, with the faults around them. Usage: delays.py RECORD"""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from checker import Checker, parse_time, read_record  # noqa: E402

checker = Checker(read_record(Path(sys.argv[1])))
start_time, by_kind = checker.setup["start_time"], checker.records_by_kind
faults = [(record["end"] - start_time, record["node"], record["action"]) for record in by_kind["fault"]]
faults = sorted(faults + [(fault["at_seconds"], fault.get("sides", [fault.get("members", "all")])[0], fault.get("degradation", fault["action"])) for fault in checker.setup["schedule"]], key=lambda fault: fault[0])
heartbeats = sorted((event["received"] - start_time, record["node"], parse_time(event["checkpoint"]["time"]) - start_time) for record in by_kind["events"] for event in record["events"] if "checkpoint" in event)
fresh = [(received, node) for received, node, checkpoint_s in heartbeats if received - checkpoint_s < 4]


def describe_faults(start_s, end_s):
    return " ".join(f"{offset_s:.0f}:{node}:{action}" for offset_s, node, action in faults if start_s - 20 < offset_s < end_s)


for node in [None, *range(checker.setup["node_count"])]:
    times = [received for received, other in fresh if node in (None, other)]
    for start_s, end_s in zip(times, times[1:] + [fresh[-1][0]]):
        last_fault_s = max([start_s] + [offset_s for offset_s, other, action in faults if offset_s < end_s and (node is None or other == node or action in ("heal", "recover"))])
        if (node is None and end_s - start_s > 4) or (end_s - last_fault_s > 9 and any(last_fault_s + 3 < received < end_s - 8 for received, _ in fresh)):
            print(f"{'ledger' if node is None else f'node {node}'}: no fresh checkpoint from {start_s:.1f} to {end_s:.1f}, {end_s - last_fault_s:.1f} s after its last fault; {describe_faults(start_s, end_s)}")
