#!/usr/bin/env python3
"""A secondary node that has lost every other member, together with its primary, still reports ready after 3 s if it hears the member's third node.

Needs root, nft, ip and unshare. In the control, the third node is down.
"""

import sys
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / "lib"), str(Path(__file__).resolve().parents[1] / "procedures")]
from devnet import IS_CONTROL, report_result, require, start_devnet
from operator_steps import add_secondary
from packet_network import PacketNetwork, enter_namespace

PRIMARY, SECONDARY, DETECTION_LIMIT_S = 0, 5, 3
enter_namespace()
with start_devnet(5, "--secondaries", 1) as devnet:
    third_node = add_secondary(devnet, 0, 2)
    require(devnet.wait_until_ready(third_node), "the third node is not ready")
    network = PacketNetwork(devnet, "lan")
    require(network.restart_nodes(), "the nodes are not ready")
    time.sleep(3)
    site = {PRIMARY, SECONDARY}
    network.set_links(lambda source, target: (source in site) != (target in site) and third_node not in (source, target))
    if IS_CONTROL:
        devnet.stop_node(third_node)
    time.sleep(DETECTION_LIMIT_S + 1)
    codes = []
    for _ in range(40):
        codes.append(devnet.send_request(SECONDARY, "/readyz")[0])
        time.sleep(0.5)
    report_result(200 in codes, f"from {DETECTION_LIMIT_S + 1} s after the cut, /readyz of the secondary gave 200 in {codes.count(200)} of {len(codes)} checks")
