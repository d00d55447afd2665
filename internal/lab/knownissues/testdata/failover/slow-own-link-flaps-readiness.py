"""docs/operations.md: after a lag, /readyz fails for 20 s unless the member's other node stops or lags instead.

The primary's inbound delay varies from 0.5 to 3.1 s with a period of 14 s, and the data from the secondary to it is always delayed by 2.5 s.
The secondary never lags. With --control that link's delay varies like the others.
"""

import math
import time

from proxied_cluster import IS_CONTROL, report_result, require, start_cluster

PRIMARY, SECONDARY = 0, 4

with start_cluster() as cluster:
    start_time, is_held, hold_count, hold_end_times_s = time.monotonic(), False, 0, []
    while (elapsed_s := time.monotonic() - start_time) < 60:
        scale = min(1, elapsed_s / 6)
        delay_s = scale * (1.8 + 1.3 * math.sin(elapsed_s * 2 * math.pi / 14))
        cluster.link_delays_s = {(index, PRIMARY): delay_s if IS_CONTROL or index != SECONDARY else 2.5 * scale for index in range(1, 5)}
        status = cluster.send_request(PRIMARY, "/readyz", timeout_s=2)[0]
        if status == 503 and elapsed_s > 7 and not is_held:  # The first rise of the delay can look like a cut-off.
            is_held, hold_count = True, hold_count + 1
        elif status == 200 and is_held:
            is_held = False
            hold_end_times_s.append(round(elapsed_s, 1))
        time.sleep(0.1)
    require(hold_count, "the primary never reported a lag")
    report_result(len(hold_end_times_s) > 1, f"the hold ended at {hold_end_times_s} s")
