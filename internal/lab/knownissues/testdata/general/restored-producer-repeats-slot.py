"""A restore causes no double block.

Two of 7 signers restart with clocks that are ahead while no other runs, and exchange blocks for future slots. One loses its disk, and is restored
from an earlier backup with a correct clock before those slots begin. The other returns after them, with the first blocks. With --control no disk is lost.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet, wait_until
from lab_conditions import create_clock_fault, replace_faults
from support import run_offline, signal_nodes

PRODUCER, WITNESS, OTHER_SIGNERS, OFFSET_S, SIGNING_DURATION_S = 0, 1, range(2, 7), 25, 12
with start_devnet(7, "--network", "lan", "--ignore-stalls", "--seed", time.time_ns() % 10**9, is_lab=True) as devnet:
    backup_file = devnet.get_path(PRODUCER, "backup.tar")
    require(devnet.run_command(PRODUCER, "backup", "--output", backup_file).returncode == 0, "backup failed")
    signal_nodes(devnet, range(7), signal.SIGKILL)
    for index in range(7):
        devnet.stop_node(index)
    replace_faults(devnet, [create_clock_fault([PRODUCER, WITNESS], OFFSET_S)])
    for index in (PRODUCER, WITNESS):
        devnet.start_node(index)
    require(wait_until(lambda: devnet.get_status(PRODUCER).get("peers", {}).get("connected_count"), 30), "the two signers did not connect")
    time.sleep(SIGNING_DURATION_S)
    last_signed_time_s = time.time() + OFFSET_S
    for index in (PRODUCER, WITNESS):
        devnet.stop_node(index, signal.SIGTERM)
    replace_faults(devnet, [])
    for index in OTHER_SIGNERS:
        devnet.start_node(index)
    if not IS_CONTROL:
        devnet.wipe_disk(PRODUCER)
        restore = run_offline("restore", "--config", devnet.get_path(PRODUCER, "node.toml"), backup_file)
        require(restore.returncode == 0, f"restore failed: {restore.stderr}")
    devnet.start_node(PRODUCER)
    require(all(map(devnet.wait_until_ready, (*OTHER_SIGNERS, PRODUCER))), "the nodes are not ready")
    require(time.time() < last_signed_time_s - 4, "the nodes became ready after the signed slots")
    time.sleep(last_signed_time_s - time.time())
    devnet.start_node(WITNESS)
    require(devnet.wait_until_ready(WITNESS), "the second signer is not ready")

    def list_evidence():
        return [evidence for index in range(7) for evidence in devnet.get_status(index).get("evidence", [])]

    has_evidence = wait_until(list_evidence, 8)
    report_result(has_evidence, f"the nodes have this evidence of equivocation: {list_evidence()[:1]}")
