#!/usr/bin/env python3
"""A6: if one producer loses 30% of its packets to other regions, the first bulk request from its region can take over 12 s.

Six nodes on real TCP without loss; 0 to 4 produce, one per region. Node 5 shares the region of node 0 and sends bulk requests.
--fault censor: node 0 runs lindqvist-lab and omits batches. --fault cut: all nodes are unchanged, and node 0 reaches only its own region.
--fault loss (the default), mtu and delay degrade those links instead, and kill|pause signal node 0. --control has no fault. Options: --rows N, --profile wan|harsh, --wait-s N, --faulty-node N, --loss-percent N, --nodes N, --producers N.
Needs root, nft, ip, unshare and go. LINDQVIST_SOURCE is a checkout, LINDQVIST_BIN has its programs.
"""

import datetime
import json
import os
import re
import signal
import sys
import time
from collections import Counter
from pathlib import Path

sys.path[:0] = [str(Path(os.environ["LINDQVIST_SOURCE"], "internal/lab/knownissues/testdata", name)) for name in ("lib", "network")]
from devnet import IS_CONTROL, create_transfer, get_binary, report_result, require, start_devnet
from latency_probe import FINALITY_LIMIT_S, LatencyProbe, require_timely_forwarder
from packet_network import MTU_BLACK_HOLE, PacketNetwork, enter_namespace


def get_option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


NODE_COUNT, PRODUCER_COUNT, FAULTY_NODE = get_option("--nodes", 6), get_option("--producers", 5), get_option("--faulty-node", 0)
FAULT, ROW_COUNT, WAIT_S = "none" if IS_CONTROL else get_option("--fault", "loss"), get_option("--rows", 300), get_option("--wait-s", 30)
SENDER, LOSS, LOAD_DURATION_S = NODE_COUNT - 1, get_option("--loss-percent", 0.0) / 100, 35
FAULT_LOSSES = {"cut": 1, "loss": 0.3, "mtu": MTU_BLACK_HOLE}


def write_conditions(path, **fields):
    faults = [{"at_seconds": 0, "action": "lie", "members": [FAULTY_NODE], "behaviors": ["censor"]}]
    path.with_suffix(".tmp").write_text(json.dumps({"format_version": 1, "network": "lan", "member_count": NODE_COUNT, "key_seed": 1, "faults": faults, **fields}))
    path.with_suffix(".tmp").rename(path)


enter_namespace()
with start_devnet(NODE_COUNT, "--producers", PRODUCER_COUNT, is_lab=True) as devnet:
    network, conditions_file = PacketNetwork(devnet, get_option("--profile", "harsh")), devnet.directory / "attack.json"
    write_conditions(conditions_file)
    for index, node in enumerate(devnet.nodes):
        config_path = devnet.get_path(index, "node.toml")
        config_path.write_text(re.sub(r"(?m)^datagrams.*$", "", config_path.read_text()).replace("[peer]", "[peer]\ndatagrams = false", 1))
        arguments = ["node", "--config", str(config_path)]
        is_byzantine = FAULT == "censor" and index == FAULTY_NODE
        node["command"] = [get_binary("lindqvist-lab"), *arguments, "--conditions", str(conditions_file)] if is_byzantine else [get_binary(), *arguments]
    require(network.restart_nodes(), "the nodes are not ready")
    probe = LatencyProbe(devnet, [2, 3], 5, 400)
    time.sleep(5)
    start, results = time.monotonic(), []
    write_conditions(conditions_file, load_start=datetime.datetime.now(datetime.timezone.utc).isoformat())

    def get_loss(source, target):
        return (network.regions[source] != network.regions[target]) * (FAULT_LOSSES.get(FAULT, LOSS) if FAULTY_NODE in (source, target) else LOSS)

    def get_extra_delay_s(source, target):
        return get_option("--delay-s", 3.0) * (FAULT == "delay" and source == FAULTY_NODE and network.regions[source] != network.regions[target])

    network.set_links(get_loss, get_extra_delay_s)
    if FAULT in ("kill", "pause"):
        devnet.signal_node(FAULTY_NODE, signal.SIGKILL if FAULT == "kill" else signal.SIGSTOP)
    while time.monotonic() - start < LOAD_DURATION_S:
        time.sleep(1)
        transfers, request_start = [create_transfer(1, "0.01", memo="x" * 2000) for _ in range(ROW_COUNT)], time.monotonic()
        status, body = devnet.send_request(SENDER, f"/v1/transfers/bulk?wait=final&timeout={WAIT_S}s&omit_memos=true", {"transfers": transfers}, timeout_s=WAIT_S + 5)
        require("results" in body, f"the bulk request returned {status}: {body}")
        results.append((round(time.monotonic() - request_start, 1), dict(Counter(result.get("status", "refused") for result in body["results"]))))
    other_latency_s, _ = probe.summarize_results(start)
    print([line for line in devnet.send_request(SENDER, "/metrics")[1].decode().splitlines() if line.startswith("lindqvist_router")])
    print("latencies of the bulk requests:", [result[0] for result in results])
    require_timely_forwarder(network)
    latency_s, statuses = max(results, key=lambda result: result[0])
    report_result(latency_s > FINALITY_LIMIT_S, f"fault {FAULT}: {ROW_COUNT} rows were {statuses} after {latency_s} s; other members' transfers took up to {other_latency_s:.1f} s")
