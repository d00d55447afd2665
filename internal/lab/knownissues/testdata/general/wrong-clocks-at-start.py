"""A wrong clock costs time only while it is wrong (docs/guarantees.md). The trigger is outside assumption S7.

The wall clocks of 3 of 4 running signers step one hour ahead, and 2 of those signers restart at once. All clocks are then corrected, and all nodes restart.
Ledger time must be near the real time again. With --control no signer restarts before the correction.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until
from lab_conditions import create_clock_fault, get_schedule_start, replace_faults
from support import parse_time, start_faulty_devnet

NODES, OFFSET_S, STEP_AT_S, TOLERANCE_S = range(4), 3600, 2, 60
with start_faulty_devnet(4, [create_clock_fault([0, 1, 2], OFFSET_S, STEP_AT_S)]) as devnet:
    def get_ledger_offset_s():
        checkpoint = devnet.get_status(3).get("checkpoint")
        return parse_time(checkpoint["time"]) - time.time() if checkpoint else 0

    time.sleep(max(0, get_schedule_start(devnet) + STEP_AT_S + 3 - time.time()))
    require(get_ledger_offset_s() < TOLERANCE_S, "the step alone moved ledger time")
    if not IS_CONTROL:
        for index in (0, 1):
            devnet.stop_node(index, signal.SIGTERM)
        for index in (0, 1):
            devnet.start_node(index)
    wait_until(lambda: get_ledger_offset_s() > TOLERANCE_S, 5 if IS_CONTROL else 40)
    for index in NODES:
        devnet.stop_node(index)
    replace_faults(devnet, [])
    for index in NODES:
        devnet.start_node(index)
    require(all(map(devnet.wait_until_ready, NODES)), "the nodes are not ready with corrected clocks")
    transfer = create_transfer(1)
    require(wait_until(lambda: devnet.submit_transfer(0, transfer)[1].get("status") == "final", 30), "no transfer is final with corrected clocks")
    offset_s = parse_time(devnet.submit_transfer(0, transfer)[1]["time"]) - time.time()
    report_result(offset_s > TOLERANCE_S, f"with all clocks corrected, the time of a new transfer is {offset_s:.0f} s ahead of the real time")
