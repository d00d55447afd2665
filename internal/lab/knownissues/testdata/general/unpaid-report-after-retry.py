"""After one node has acknowledged a retry, no node of the member reports the ID as terminally unpaid.

A transfer is rejected with AM04. A partition isolates the secondary node, the primary acknowledges a retry, and a look-up without retry_of
goes to the secondary while its checkpoint is still current. The schedule has up to 3 partitions. With --control there is none.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until
from lab_conditions import get_schedule_start
from support import get_transfer, start_faulty_devnet

PRIMARY, SECONDARY, PARTITION_TIMES_S, PARTITION_DURATION_S = 0, 4, (5, 25, 45), 8
faults = [fault for start_s in PARTITION_TIMES_S for fault in ({"at_seconds": start_s, "action": "partition", "sides": [[SECONDARY], [0, 1, 2, 3]]},
                                                               {"at_seconds": start_s + PARTITION_DURATION_S, "action": "heal"})]
with start_faulty_devnet(4, [] if IS_CONTROL else faults, "--secondaries", 1) as devnet:
    schedule_start, reports = get_schedule_start(devnet), []
    for start_s in PARTITION_TIMES_S[:1] if IS_CONTROL else PARTITION_TIMES_S:
        transfer = create_transfer(1, "1500000.00")
        rejection = devnet.submit_transfer(PRIMARY, transfer)[1]
        require(rejection.get("reason") == "AM04", f"expected AM04: {rejection}")
        require(wait_until(lambda: get_transfer(devnet, SECONDARY, transfer)[1].get("status") == "rejected", 30), "the secondary node lacks the rejection")
        time.sleep(max(0, schedule_start + start_s + 0.2 - time.time()))
        retry = transfer | {"amount": "1.00", "retry_of": rejection["position"]}
        require(devnet.send_request(PRIMARY, "/v1/transfers", retry)[0] in (200, 202), "the retry was not acknowledged")
        status, report = get_transfer(devnet, SECONDARY, transfer, query="?wait=final&timeout=5s")
        require(devnet.submit_transfer(PRIMARY, retry)[1].get("status") == "final", "the retry is not final")
        if report.get("status") == "rejected":
            report_result(True, f"after the primary had acknowledged the retry, which paid, the isolated secondary node returned {status} rejected {report.get('reason')}")
        reports.append((status, report.get("status")))
    report_result(False, f"the look-ups at the secondary node returned {reports}")
