#!/usr/bin/env python3
"""The Go client pays and streams over TLS and HTTP/2 through three own nodes, under faults, promotions and a removal.

Usage: check_own_nodes.py [--seed N] [--rate N] [--duration S] [--control]. One own node always stays healthy.
Exits with 1 if a call fails or takes over 12 s, or if a result or an event differs from the ledger.
"""

import argparse
import collections
import random
import threading

from record_support import *
from operator_support import *
from go_client import get_endpoint, start_driver

parser = argparse.ArgumentParser()
for name, default in ("seed", 1), ("rate", 150), ("duration", 100):
    parser.add_argument("--" + name, type=int, default=default)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
fault_random, violations, results = random.Random(options.seed), collections.defaultdict(list), []


def log_step(text):
    print(f"{time.time() - start_time:6.1f} {text}", flush=True)


def submit_rows(name, method, rows):
    call_time = time.time()
    result = driver.run_call(name, method, rows if method != "SubmitTransfer" else rows[0], {"Wait": True}, timeout_s=60)
    operations = [result["value"]] if method == "SubmitTransfer" else [item["operation"] or item for item in result["value"]]
    if result["error"] or time.time() - call_time > 12:
        violations["call-ends-within-12-s"].append((method, round(call_time - start_time, 1), round(time.time() - call_time, 1), result["error"]))
    elif method != "SubmitOrderedTransfers":
        results.extend(zip(rows, operations))
    durations_s.append(time.time() - call_time)


def run_load():
    while time.time() < start_time + options.duration:
        method = random.choices(["SubmitTransfer", "SubmitTransfers", "SubmitOrderedTransfers"], [100, 2, 1])[0]
        name, creditor = random.choice([("own", 1), ("own", 1), ("other", 0)])
        rows = [create_transfer(creditor, "0.01", id=create_dated_id(), memo=os.urandom(20).hex()) for _ in range(1 if method == "SubmitTransfer" else 30)]
        memos.update({row["id"]: row["memo"] for row in rows})
        threads.append(threading.Thread(target=submit_rows, args=(name, method, rows)))
        threads[-1].start()
        time.sleep(1 / options.rate)


def inject_fault(node, action, duration_s):
    if action == "pause":
        devnet.signal_node(node, signal.SIGSTOP)
        time.sleep(duration_s)
        devnet.signal_node(node, signal.SIGCONT)
    else:
        devnet.stop_node(node, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
        if action == "wipe":
            shutil.rmtree(devnet.nodes[node]["data_dir"])
        time.sleep(duration_s)
        devnet.start_node(node)


def run_action(node, *arguments):
    result = devnet.run_command(node, "governance", *arguments, "--key", devnet.get_path(0, "keys/administration.key"))
    log_step(f"{arguments} at node {node}: {result.returncode} {result.stderr[:300]}")
    return result.returncode == 0


with start_devnet(5, "--secondaries", 1, is_lab=True) as devnet:
    roles = [0, 5, add_secondary(devnet, 0, 2)]  # The node of each number.
    enable_tls(devnet, roles)
    with start_driver() as driver:
        order = fault_random.sample(roles, 3)
        driver.create_client("own", devnet, get_endpoint(devnet, order[0]), [get_endpoint(devnet, node) for node in order[1:]])
        driver.create_client("other", devnet, get_endpoint(devnet, 1))
        stream = driver.start_call("own", "StreamEvents", {}, timeout_s=1000)
        start_time, threads, memos, durations_s = time.time(), [], {}, []
        load = threading.Thread(target=run_load)
        load.start()
        actions = ["promote", "promote", "remove"]
        while not options.control and time.time() < start_time + options.duration - 10:
            time.sleep(fault_random.uniform(0, 3))
            nodes = [node for node in roles if node is not None]
            faults = [(node, fault_random.choice(["kill", "pause", "pause", "terminate", "wipe"]), fault_random.choice([0.1, 3, 8, 16])) for node in fault_random.sample(nodes, fault_random.randint(1, len(nodes) - 1))]
            log_step(f"roles {roles}, faults {faults}")
            fault_threads = [threading.Thread(target=inject_fault, args=fault) for fault in faults]
            for thread in fault_threads:
                thread.start()
            healthy_node = next(node for node in nodes if node not in [fault[0] for fault in faults])
            if actions and healthy_node != roles[0] and fault_random.random() < 0.7:
                number = roles.index(healthy_node)
                if actions[0] == "promote" and run_action(healthy_node, "promote-secondary", number):
                    roles[0], roles[number] = roles[number], roles[0]
                    actions.pop(0)
                elif actions[0] == "remove" and run_action(healthy_node, "remove-secondary", 3 - number):
                    roles[3 - number] = None
                    actions.pop(0)
            for thread in fault_threads:
                thread.join()
            for node in roles:
                if node is not None and not devnet.wait_until_ready(node, 40):
                    violations["node-becomes-ready"].append((node, devnet.get_status(node), Path(devnet.nodes[node]["log_file"]).read_text()[-1500:]))
        load.join()
        for thread in threads:
            thread.join()
        time.sleep(5)
        entries = [entry for entry in devnet.read_ledger(1) if entry["type"] == "transfer"]
        positions = {entry["id"]: entry["position"] for entry in entries}
        violations["id-has-one-entry"] += [len(entries) - len(positions)] * (len(entries) != len(positions))
        violations["result-equals-ledger"] += [operation for row, operation in results if (operation.get("status"), operation.get("position"), operation.get("memo")) != ("final", positions.get(row["id"]), row["memo"])]
        events = [(event["id"], event.get("memo")) for event in stream.events if event["type"] == "transfer"]
        if stream.is_done.is_set() or events != [(entry["id"], memos[entry["id"]]) for entry in entries]:
            violations["events-equal-ledger"].append((len(events), len(entries), stream.result))
        for rule, examples in violations.items():
            print(rule, len(examples), *examples[:4], sep="\n  " if examples else " ")
        report_result(any(violations.values()), f"{len(durations_s)} calls, the slowest {max(durations_s):.1f} s, and {len(entries)} transfers")
