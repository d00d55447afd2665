#!/usr/bin/env python3
"""Without UDP and BBR, with 3 of 10 nodes crashed and 2% of the packets between regions lost on real TCP, 420 transfers/s of 2 KB take over 12 s.

Needs root, nft, ip and unshare, and go for the faster forwarder. The control has the same crash and load without the loss.
--bbr lets the nodes select BBR, with which the promise holds. --loss-percent N changes the loss.
--no-crash keeps all nodes running. The result depends on timing.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet
from latency_probe import FINALITY_LIMIT_S, LatencyProbe, require_timely_forwarder, start_trace
from packet_network import PacketNetwork, enter_namespace

LOSS_PERCENT = float(sys.argv[sys.argv.index("--loss-percent") + 1]) if "--loss-percent" in sys.argv else 2
LOSS, CRASHED_NODES = 0 if IS_CONTROL else LOSS_PERCENT / 100, [] if "--no-crash" in sys.argv else [1, 4, 7]
enter_namespace()
with start_devnet(10) as devnet:
    network = PacketNetwork(devnet, "harsh")
    if "--bbr" not in sys.argv:
        for route in "10.1.0.0/24 dev peers", "table local local 127.0.0.1 dev lo":
            subprocess.run(["ip", "route", "replace", *route.split(), "congctl", "lock", "cubic"], check=True)
    require(network.restart_nodes(), "the nodes are not ready")
    probe = LatencyProbe(devnet, [0, 2, 3, 5, 6, 8, 9], 30, 2000)
    if "TRACE_FILE" in os.environ:
        start_trace(devnet, [0, 2, 3, 5, 6, 8, 9], os.environ["TRACE_FILE"])
    time.sleep(12)
    start = time.monotonic()
    network.set_links(lambda source, target: LOSS * (network.regions[source] != network.regions[target]))
    for index in CRASHED_NODES:
        devnet.stop_node(index)
    time.sleep(50)
    latency_s, refusal_count = probe.summarize_results(start)
    require_timely_forwarder(network)
    report_result(latency_s > FINALITY_LIMIT_S or refusal_count > 0,
                  f"{len(CRASHED_NODES)} nodes crashed and {LOSS:.0%} loss: transfers took up to {latency_s:.1f} s, and {refusal_count} requests were refused")
