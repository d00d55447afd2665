"""Once a node has acknowledged a retry, no node of its member reports the earlier outcome (docs/guarantees.md).

During a short stall, the primary stores 8,000 retries while the secondary is down, restarts, acknowledges their repeat after the secondary's start, and is killed.
With --control the secondary is killed and restarted only after it has confirmed the announcements, which checks commit 27209f4.
"""

from proxied_cluster import *

PRIMARY, SECONDARY, ROW_COUNT = 0, 4, 8000

with start_cluster() as cluster:
    transfers = [create_transfer(1, debit_account="empty") for _ in range(ROW_COUNT)]
    results = cluster.send_request(PRIMARY, "/v1/transfers/bulk?wait=final&timeout=35s", {"transfers": transfers})[1]["results"]
    require(all(result.get("status") == "rejected" for result in results), "not every row is rejected")
    request = {"transfers": [transfer | {"retry_of": result["position"]} for transfer, result in zip(transfers, results)]}
    require(cluster.submit_transfer(1, create_transfer(0, "10000.00", credit_account="empty"))[1].get("status") == "final", "the funding is not final")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.stop_node(SECONDARY)
    for index in (1, 2):
        cluster.stop_node(index)
    cluster.blocked_links.update({(PRIMARY, 3), (3, PRIMARY)})

    def list_acknowledged_ids():
        body = cluster.send_request(PRIMARY, "/v1/transfers/bulk", request)[1]
        return [result["id"] for result in body.get("results", []) if result.get("status") in ("pending", "tentative")]

    acknowledged_ids = list_acknowledged_ids()
    print(f"the first request acknowledged {len(acknowledged_ids)} retries")
    if IS_CONTROL:
        cluster.stop_node(PRIMARY), cluster.stop_node(SECONDARY), cluster.start_node(SECONDARY)
    else:
        cluster.stop_node(PRIMARY), cluster.start_node(PRIMARY)
        require(wait_until(lambda: cluster.get_status(PRIMARY), 15), "the primary did not restart")
        cluster.start_node(SECONDARY)
        require(wait_until(lambda: cluster.get_status(SECONDARY).get("peers", {}).get("connected_count", 0) >= 2, 15), "the secondary has fewer than 2 peers")
        time.sleep(0.4)
        acknowledged_ids = list_acknowledged_ids()
        cluster.stop_node(PRIMARY)
    if not acknowledged_ids:
        require(not IS_CONTROL, "no retry was acknowledged")
        report_result(False, "the primary acknowledged no retry")
    cluster.blocked_links.clear()
    for index in (1, 2):
        cluster.start_node(index)
    require(cluster.wait_until_ready(SECONDARY, 30), "the secondary is not ready")
    time.sleep(4)
    sample_ids = random.sample(acknowledged_ids, min(300, len(acknowledged_ids)))
    rejected_ids = [transfer_id for transfer_id in sample_ids if cluster.get_transfer(SECONDARY, transfer_id)[1].get("status") == "rejected"]
    cluster.start_node(PRIMARY)
    require(cluster.wait_until_ready(PRIMARY, 30), "the primary is not ready")
    time.sleep(8)
    paid_count = sum(cluster.get_transfer(SECONDARY, transfer_id)[1].get("status") == "final" for transfer_id in rejected_ids)
    report_result(bool(rejected_ids), f"{len(acknowledged_ids)} retries were acknowledged; of {len(sample_ids)} sampled, the secondary then reported {len(rejected_ids)} as rejected, of which {paid_count} were paid later")
