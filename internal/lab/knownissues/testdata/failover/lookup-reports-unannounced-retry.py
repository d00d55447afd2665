"""D6, D11: once a node has reported a retry as final, no node of its member reports the ID as rejected.

The data to the secondary is delayed by DELAY_S (default 3.5). The client's request for a retry times out after 0.5 s, so it polls
the primary without wait and then looks the ID up at the secondary. With --control the look-up at the primary has wait=final.
"""

import os
import time

from proxied_cluster import IS_CONTROL, create_transfer, report_result, require, start_cluster, wait_until

PRIMARY, SECONDARY = 0, 4
DELAY_S = float(os.environ.get("DELAY_S", 3.5))

with start_cluster() as cluster:
    retries = []
    for _ in range(6):
        transfer = create_transfer(1, debit_account="empty")
        status, body = cluster.submit_transfer(PRIMARY, transfer)
        require(body.get("status") == "rejected", f"expected a rejection, got {status} {body}")
        retries.append(transfer | {"retry_of": body["position"]})
    require(cluster.submit_transfer(1, create_transfer(0, "100.00", credit_account="empty"))[1].get("status") == "final", "the funding is not final")
    for step in range(1, 21):
        cluster.link_delays_s.update({(index, SECONDARY): DELAY_S * step / 20 for index in range(4)})
        time.sleep(0.7)
    time.sleep(5)
    secondary_statuses = []
    for retry in retries:
        cluster.send_request(PRIMARY, "/v1/transfers", retry, timeout_s=0.5)
        query = "?wait=final" if IS_CONTROL else ""
        require(wait_until(lambda: cluster.get_transfer(PRIMARY, retry["id"], query)[1].get("status") == "final", 20), "the retry is not final at the primary")
        secondary_statuses.append(cluster.get_transfer(SECONDARY, retry["id"])[1].get("status"))
        time.sleep(1)
    violation_count = secondary_statuses.count("rejected")
    report_result(violation_count > 0, f"the secondary reported {violation_count} of {len(retries)} IDs as rejected after the primary had reported them as final: {secondary_statuses}")
