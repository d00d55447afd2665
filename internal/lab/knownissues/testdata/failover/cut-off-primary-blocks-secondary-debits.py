"""A6, B3, M1, M3: a request that the client repeats at the ready secondary node is final within 12 s while the primary is cut off.

The primary loses its links to the other members, and keeps that to its secondary. With --control it loses that link too.
"""

from proxied_cluster import *

PRIMARY, SECONDARY = 0, 4
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 45))

with start_cluster() as cluster:
    time.sleep(3)
    cluster.blocked_links.update(link for link in cluster.list_links(PRIMARY) if IS_CONTROL or SECONDARY not in link)
    request = {"transfers": [create_transfer(1, "300000.00"), create_transfer(2, "300000.00")]}  # The balance is 1,000,000.00.
    status, body = cluster.send_request(PRIMARY, "/v1/transfers/bulk", request)
    require([result.get("status") for result in body.get("results", [])] == ["pending"] * 2, f"expected 2 pending rows, got {status} {body}")
    require(wait_until(lambda: cluster.send_request(PRIMARY, "/readyz")[0] == 503, 40), "/readyz of the primary did not fail")
    require(cluster.submit_transfer(SECONDARY, create_transfer(1))[1].get("status") == "final", "the secondary cannot pay before the repeat")
    start_time = time.monotonic()
    status, body = cluster.send_request(SECONDARY, f"/v1/transfers/bulk?wait=final&timeout={TIMEOUT_S}s", request, timeout_s=TIMEOUT_S + 10)
    duration_s, statuses = time.monotonic() - start_time, [result.get("status") for result in body.get("results", [])]
    require(len(statuses) == 2, f"expected 2 results, got {status} {body}")
    later_status = cluster.submit_transfer(SECONDARY, create_transfer(3), 13)[1].get("status")
    readiness = [cluster.send_request(index, "/readyz")[0] for index in (PRIMARY, SECONDARY)]
    report_result(duration_s > 12 or statuses != ["final"] * 2 or later_status != "final",
                  f"at the secondary, the repeated rows are {statuses} after {duration_s:.1f} s, and a later transfer of 1.00 is {later_status}; "
                  f"/readyz of the primary and the secondary: {readiness}; warnings: {cluster.get_status(SECONDARY).get('warnings')}")
