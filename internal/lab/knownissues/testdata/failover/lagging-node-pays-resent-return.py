"""A final partial return without a RtrId pays again if it is resent under a new MsgId to a node that lags. Promises G21, G23, M2.

With --control the secondary's links have no delay.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "messages"))
from messages import build_return_message, find_values, send_message
from proxied_cluster import IS_CONTROL, create_transfer, report_result, require, start_cluster

PRIMARY, SECONDARY, LINK_DELAY_S = 0, 4, 0.8

with start_cluster() as cluster:
    transfer = create_transfer(0, "100.00")
    require(cluster.submit_transfer(1, transfer)[1].get("status") == "final", "the transfer is not final")
    if not IS_CONTROL:
        cluster.link_delays_s = dict.fromkeys(cluster.list_links(SECONDARY), LINK_DELAY_S)
    time.sleep(3)
    content = f'<OrgnlUETR>{transfer["id"]}</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="USD">40.00</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>'
    report = send_message(cluster, PRIMARY, build_return_message(content, "R1"), "wait=final")[1]
    require(find_values(report, "TxSts") == ["ACSC"], f"the first pacs.004 got {report}")
    readiness_status = cluster.send_request(SECONDARY, "/readyz")[0]
    status, report = send_message(cluster, SECONDARY, build_return_message(content, "R2"), "wait=final")
    time.sleep(3)
    returns = [entry for entry in cluster.read_ledger(1) if entry["type"] == "return" and entry["status"] == "final"]
    report_result(len(returns) > 1, f"/readyz gave {readiness_status}; the resent pacs.004 got {status} {find_values(report, 'TxSts')}; the ledger has {len(returns)} returns of 40.00")
