"""Reads and replaces the fault schedule of a `lindqvist-lab devnet`."""

import json
import time

from support import format_time, parse_time, require, wait_until


def get_schedule_start(devnet):
    """Return the Unix time from which at_seconds counts."""
    def read_start():
        text = json.loads((devnet.directory / "conditions.json").read_text()).get("load_start") or ""
        return parse_time(text) if text.startswith("2") else None
    require(wait_until(read_start, 10), "conditions.json has no load_start")
    return read_start()


def create_clock_fault(indexes, offset_s, at_seconds=0):
    return {"at_seconds": at_seconds, "action": "degrade", "members": list(indexes), "degradation": {"name": "clock", "clock_offset_ms": offset_s * 1000}}


def replace_faults(devnet, faults):
    """Replace the schedule with faults that count from 60 s ago. A node reads it at its next start."""
    path = devnet.directory / "conditions.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"faults": faults, "load_start": format_time(time.time() - 60)}))
