#!/usr/bin/env python3
"""On real TCP with BBR and 1% loss, 3 of 10 nodes that withhold large blocks from one region keep transfers above 12 s.

Needs root, nft, ip, unshare, go, 3 idle cores and 4 GB of disk. LINDQVIST_SOURCE is a checkout, for its packet network. Only the
Byzantine nodes run lindqvist-lab. The control has the same loss with a silent third. The result depends on timing.
"""

import datetime
import json
import os
import sys
import time
from pathlib import Path

sys.path[:0] = [str(Path(os.environ["LINDQVIST_SOURCE"], "internal/lab/knownissues/testdata", name)) for name in ("lib", "network")]
from devnet import IS_CONTROL, get_binary, report_result, require, start_devnet
from latency_probe import FINALITY_LIMIT_S, LatencyProbe, require_timely_forwarder
from packet_network import PacketNetwork, enter_namespace

NODE_COUNT, BYZANTINE_NODES, LOSS, BEHAVIOR = 10, [0, 1, 2], 0.01, "silent" if IS_CONTROL else "unreported-large"


def write_conditions(path, **fields):
    faults = [{"at_seconds": 0, "action": "lie", "members": BYZANTINE_NODES, "behaviors": [BEHAVIOR]}]
    path.with_suffix(".tmp").write_text(json.dumps({"format_version": 1, "network": "lan", "member_count": NODE_COUNT, "key_seed": 1, "faults": faults, **fields}))
    path.with_suffix(".tmp").rename(path)


enter_namespace()
with start_devnet(NODE_COUNT, is_lab=True) as devnet:
    network, conditions_file = PacketNetwork(devnet, "harsh"), devnet.directory / "attack.json"
    write_conditions(conditions_file)
    for index, node in enumerate(devnet.nodes):
        arguments = ["node", "--config", str(devnet.get_path(index, "node.toml"))]
        node["command"] = [get_binary("lindqvist-lab"), *arguments, "--conditions", str(conditions_file)] if index in BYZANTINE_NODES else [get_binary(), *arguments]
    require(network.restart_nodes(), "the nodes are not ready")
    probe = LatencyProbe(devnet, [index for index in range(NODE_COUNT) if index not in BYZANTINE_NODES], 10, 400)
    time.sleep(8)
    start = time.monotonic()
    network.set_links(lambda source, target: LOSS * (network.regions[source] != network.regions[target]))
    write_conditions(conditions_file, load_start=datetime.datetime.now(datetime.timezone.utc).isoformat())
    time.sleep(35)
    latency_s, refusal_count = probe.summarize_results(start)
    require_timely_forwarder(network)
    report_result(latency_s > FINALITY_LIMIT_S or refusal_count > 0,
                  f"{BEHAVIOR} with {LOSS:.0%} loss: transfers took up to {latency_s:.1f} s, and {refusal_count} requests were refused")
