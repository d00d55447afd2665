"""M3, A6: the packaged HAProxy configuration moves requests within 5 s when a node lags.

The delay of the primary's inbound links from other members grows by 0.4 s per second, as behind a congested router, up to --delay (default 9 s).
The link from its secondary has that delay only with --all-links, for which the promise holds.
No connection breaks, and the other nodes are healthy. The control adds no delay.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require
from programs import start_haproxy
from proxied_cluster import start_cluster

PRIMARY, SECONDARY, PROXY = 0, 4, 5
MAX_DELAY_S = float(sys.argv[sys.argv.index("--delay") + 1]) if "--delay" in sys.argv else 9
DELAYED_SENDERS = range(1, PROXY if "--all-links" in sys.argv else SECONDARY)
DELAY_GROWTH_PER_S, MAX_LATENCY_S = 0.4, 5 + 2  # The failover, and one payment at the secondary.


def measure_latency(cluster, index):
    """Repeat one transfer until it is final, as docs/operations.md tells a client to."""
    start_time, transfer = time.monotonic(), create_transfer(1)
    while cluster.submit_transfer(index, transfer, 60)[0] != 200 and time.monotonic() - start_time < 60:
        time.sleep(0.2)
    return round(time.monotonic() - start_time, 1)


def record_sample(cluster, delay_s, samples):
    sample = {"delay_s": round(delay_s, 1), "readyz": cluster.send_request(PRIMARY, "/readyz", timeout_s=2)[0]}
    samples.append(sample)
    checkpoint = cluster.get_status(PRIMARY).get("checkpoint", {})
    sample.update(is_current=checkpoint.get("is_current"), slot=checkpoint.get("slot"))
    sample["secondary_s"] = measure_latency(cluster, SECONDARY)
    sample["haproxy_s"] = measure_latency(cluster, PROXY)


with start_cluster(4, 1) as cluster, start_haproxy(cluster.nodes[PRIMARY]["api_url"], cluster.nodes[SECONDARY]["api_url"]) as port:
    cluster.nodes.append({"api_url": f"http://127.0.0.1:{port}", "api_token": cluster.nodes[PRIMARY]["api_token"]})
    time.sleep(5)
    samples, threads, start_time = [], [], time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < MAX_DELAY_S / DELAY_GROWTH_PER_S + 30:
        delay_s = 0 if IS_CONTROL else min(MAX_DELAY_S, elapsed_s * DELAY_GROWTH_PER_S)
        cluster.link_delays_s.update({(sender, PRIMARY): delay_s for sender in DELAYED_SENDERS})
        if elapsed_s >= 4 * len(threads):
            threads.append(threading.Thread(target=record_sample, args=(cluster, delay_s, samples)))
            threads[-1].start()
        time.sleep(0.1)
    for thread in threads:
        thread.join()
    print(*samples, sep="\n")
    secondary_s, haproxy_s = (max(sample[name] for sample in samples) for name in ("secondary_s", "haproxy_s"))
    require(secondary_s < 5, f"a transfer at the secondary took {secondary_s} s")
    report_result(haproxy_s > MAX_LATENCY_S, f"the slowest transfer took {haproxy_s} s through HAProxy, and {secondary_s} s at the secondary")
