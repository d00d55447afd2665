"""B11: a wrong clock costs time only while it is wrong.

After an outage of 45 s, two of four signers start 40 s late, and their clocks are corrected after 5 s. A third then starts with a right clock,
and the fourth stays down. With --control all clocks are right.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core"))
from harness import *  # noqa: E402,F403

with start_devnet(4, is_lab=True) as devnet:
    require(devnet.submit_transfer(0, create_transfer(1))[1].get("status") == "final", "the first transfer is not final")
    for index in range(4):
        devnet.stop_node(index)
    time.sleep(45)
    if not IS_CONTROL:
        write_conditions(devnet, [{"at_seconds": 0, "action": "degrade", "members": [0, 1], "degradation": {"name": "clock", "clock_offset_ms": -40000}},
                                  {"at_seconds": 6, "action": "recover"}], time.time() - 1)
    devnet.start_node(0)
    devnet.start_node(1)
    time.sleep(10)
    devnet.start_node(2)
    time.sleep(20)
    states = [devnet.submit_transfer(index, create_transfer(3), 12)[1] for index in range(3)]
    outcomes = [state.get("code") or state.get("status") for state in states]
    report_result(outcomes != ["final"] * 3, f"20 s after a quorum with right clocks was running, the transfers got {outcomes}")
