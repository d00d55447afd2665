#!/usr/bin/env python3
"""On real TCP with 1% loss between regions, the first bulk request of 5,000 rows of 2 KB can take over 12 s.

Needs root, nft, ip and unshare, and go for the faster forwarder. The control sends 100 rows. --rows N, --loss-percent N and --profile wan|harsh change the case.
--emulated uses the lab's delays, which have no slow start.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet
from latency_probe import FINALITY_LIMIT_S, LatencyProbe, require_timely_forwarder, submit_rows
from packet_network import PacketNetwork, enter_namespace


def get_option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


ROW_COUNT, PROFILE, IS_EMULATED, SENDER = 100 if IS_CONTROL else int(get_option("--rows", 5000)), get_option("--profile", "harsh"), "--emulated" in sys.argv, 8
LOSS = 0 if IS_EMULATED else float(get_option("--loss-percent", 1)) / 100
enter_namespace()
with start_devnet(10, *["--network", PROFILE] * IS_EMULATED, is_lab=IS_EMULATED) as devnet:
    network = None if IS_EMULATED else PacketNetwork(devnet, PROFILE)
    require(IS_EMULATED or network.restart_nodes(), "the nodes are not ready")
    probe = LatencyProbe(devnet, [index for index in range(10) if index != SENDER], 5, 400)
    time.sleep(20)
    if network:
        network.set_links(lambda source, target: LOSS * (network.regions[source] != network.regions[target]))
    start = time.monotonic()
    file_latency_s, outcomes = submit_rows(devnet, SENDER, ROW_COUNT, 2000)
    time.sleep(5)
    other_latency_s, refusal_count = probe.summarize_results(start)
    resent_bytes = next(float(line.split()[1]) for line in devnet.send_request(SENDER, "/metrics")[1].decode().splitlines() if line.startswith("lindqvist_router_resent_bytes_total"))
    if network:
        require_timely_forwarder(network)
    report_result(max(file_latency_s, other_latency_s) > FINALITY_LIMIT_S or refusal_count > 0,
                  f"{ROW_COUNT} rows on {PROFILE} with {LOSS:.0%} loss took {file_latency_s:.1f} s ({dict(outcomes)}, {resent_bytes / 1e6:.0f} MB resent); "
                  f"the other members' transfers took up to {other_latency_s:.1f} s, and {refusal_count} of their requests were refused")
