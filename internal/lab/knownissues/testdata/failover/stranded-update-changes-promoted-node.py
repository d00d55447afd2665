"""A key rotation that is pending at a failed primary replaces the keys of the promoted node when that machine returns.

--control omits the rotation.
"""

import subprocess
import time
from contextlib import suppress

from proxied_cluster import IS_CONTROL, create_transfer, report_result, require, run_program, start_cluster

with start_cluster() as cluster:
    key_flags = ["--key", cluster.get_path(0, "keys/administration.key")]
    run_program("keygen", "rotate", "--output", "new.json", "identity", "consensus", directory=cluster.get_path(0, ""))
    cluster.stop_node(0)
    cluster.start_node(0)
    require(cluster.wait_until_ready(0), "node 0 is not ready")
    time.sleep(3)
    cluster.blocked_links = cluster.list_links(0)
    if not IS_CONTROL:
        with suppress(subprocess.TimeoutExpired):
            require(False, cluster.run_command(0, "governance", "update", "--keys", cluster.get_path(0, "new.json"), *key_flags, timeout_s=3).stderr)
    cluster.stop_node(0)
    time.sleep(25)  # The peers close their connections, so that the proxy delivers no buffered data.
    result = cluster.run_command(4, "governance", "promote-secondary", 1, *key_flags)
    require(result.returncode == 0, result.stderr)
    cluster.blocked_links = set()
    time.sleep(4)
    require(cluster.submit_transfer(4, create_transfer(1))[1].get("status") == "final", "the promoted node cannot pay")
    cluster.start_node(0)
    time.sleep(40)
    statuses = {index: cluster.get_status(index) for index in (0, 4)}
    for index, status in statuses.items():
        print(index, cluster.is_running(index), status.get("state"), status.get("warnings"), cluster.submit_transfer(index, create_transfer(1), 10)[0])
    print("signers:", cluster.get_status(1).get("signers"))
    report_result(statuses[4].get("state") != "ready", f"the promoted node is {statuses[4].get('state')}")
