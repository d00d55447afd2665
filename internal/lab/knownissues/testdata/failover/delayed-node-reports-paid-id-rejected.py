"""Once a node has acknowledged a retry, no node of its member reports the earlier outcome (docs/guarantees.md; D6, D11).

The data to the secondary node is delayed by DELAY_S (default 4) and none is lost. With --control there is no delay.
"""

from proxied_cluster import *

PRIMARY, SECONDARY = 0, 4
DELAY_S = 0 if IS_CONTROL else float(os.environ.get("DELAY_S", 4))

with start_cluster() as cluster:
    retries = []
    for _ in range(8):
        transfer = create_transfer(1, debit_account="empty")
        status, body = cluster.submit_transfer(PRIMARY, transfer)
        require(body.get("status") == "rejected", f"expected a rejection, got {status} {body}")
        retries.append(transfer | {"retry_of": body["position"]})
    require(cluster.submit_transfer(1, create_transfer(0, "100.00", credit_account="empty"))[1].get("status") == "final", "the funding is not final")
    # 100 ms one way between all nodes, so that finality takes as long as between regions.
    cluster.link_delays_s.update({link: 0.1 for index in range(5) for link in cluster.list_links(index)})
    for step in range(1, 21):  # The delay grows gradually, like that of a filling queue.
        cluster.link_delays_s.update({(index, SECONDARY): max(0.1, DELAY_S * step / 20) for index in range(4)})
        time.sleep(0.7)
    time.sleep(5)
    violation_count = 0
    for retry in retries:
        start_time = time.monotonic()
        status, body = cluster.submit_transfer(PRIMARY, retry)
        duration_s = time.monotonic() - start_time
        lookup_status, lookup = cluster.get_transfer(SECONDARY, retry["id"], "?wait=final&timeout=1s")
        print(f"primary: {status} {body.get('status')} after {duration_s:.1f} s; secondary: {lookup_status} {lookup.get('status')}, /readyz {cluster.send_request(SECONDARY, '/readyz')[0]}", flush=True)
        violation_count += body.get("status") == "final" and lookup.get("status") == "rejected"
    report_result(violation_count > 0, f"the secondary reported {violation_count} of {len(retries)} IDs as rejected after the primary had reported their retries as final")
