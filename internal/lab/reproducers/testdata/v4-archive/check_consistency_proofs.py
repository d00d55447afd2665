"""Compares the consistency proofs and ledger pages of pruned and snapshot-started nodes with those of a node that keeps all, under load."""
from pathlib import Path
import sys, threading
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "v4-archive"))
from archive_support import *

problems, stop_event = [], threading.Event()
with create_workspace() as workspace:
    devnet = start_ledger(workspace, 6, {index: {"retention": "15s", "archive": "share", "max_replay_entries": 1} for index in range(1, 6)},
                          parameters={**SHORT_DURATIONS, "archive_segment_entries": 64, "archive_keeper_count": 4})
    def run_load():
        while not stop_event.wait(0.7):
            pay_transfers(devnet, random.randrange(4), 4 + random.randrange(2), random.randrange(1, 25))
    threading.Thread(target=run_load, daemon=True).start()
    require(wait_until(lambda: get_history(devnet, 1).get("first_position", 0) > 200, 90), "no pruning")
    devnet.wipe_disk(5)
    devnet.start_node(5)
    wait_until_all_ready(devnet, [5])
    counts, deadline = {}, time.monotonic() + 45
    while time.monotonic() < deadline:
        index = random.choice([1, 4, 5, 5])
        base, size = get_history(devnet, index)["first_position"], min(get_ledger_size(devnet, other) for other in (0, index))
        old, new = sorted(min(size, random.choice([0, 1, 63, 64, 65, 128, base - 1, base, base + 1, size] + random.sample(range(size), 10))) for _ in range(2))
        path = random.choice([f"/v1/ledger/consistency?old_size={old}&new_size={new}", f"/v1/ledger?from={old}&limit={max(1, min(new - old, 90))}&omit_memos=true"])
        responses = [devnet.send_request(node, path) for node in (0, index)]
        counts[path[:12], responses[1][0]] = counts.get((path[:12], responses[1][0]), 0) + 1
        expected, actual = ((status, {key: value for key, value in body.items() if key != "checkpoint"}) for status, body in responses)
        if expected != actual and old < size:
            problems.append(f"node {index} base {base} {path}: {str(actual)[:400]}")
            log_message(problems[-1])
    stop_event.set()
    report_result(bool(problems), f"{len(problems)} differences; {counts}")
