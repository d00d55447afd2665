"""Every node loses its disk. The newest backup is that of a signer which has pruned beyond the other signers' backups.

--control keeps all blocks. The script passes if the runbook's steps resume finality without contradicting the newest backup.
The other signers accept the snapshot that their status names, as the runbook says.
"""

import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import SHORT_DURATIONS, found_ledger, get_history, get_ledger_size, pay_transfers, run_program, set_history_settings
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until

MEMBER_COUNT, NEWEST = 4, 3
settings = {index: {"retention": "forever" if IS_CONTROL else "15s"} for index in range(MEMBER_COUNT)}

with found_ledger(MEMBER_COUNT, range(4), SHORT_DURATIONS, settings) as devnet:
    def take_backup(index: int) -> None:
        result = devnet.run_command(index, "backup", "--output", devnet.directory / f"{index}.tar")
        require(result.returncode == 0, result.stderr)

    pay_transfers(devnet, 0, 1, 20)
    for index in range(NEWEST):
        take_backup(index)
    pay_transfers(devnet, NEWEST, 2, 25)
    require(wait_until(lambda: get_history(devnet, NEWEST).get("first_position") == 45, 25) or IS_CONTROL, "the node did not prune")
    take_backup(NEWEST)

    for index in range(MEMBER_COUNT):
        devnet.wipe_disk(index)
    for index in range(MEMBER_COUNT):
        run_program(devnet.get_path(index, ""), "restore", "--config", "node.toml", devnet.directory / f"{index}.tar")
        devnet.start_node(index)
    time.sleep(10)
    for index in (NEWEST, 0, 1):
        devnet.stop_node(index, signal.SIGTERM)
        run_program(devnet.get_path(index, ""), "override-recovery", "--config", "node.toml", "--accept-risk")
        devnet.start_node(index)
        time.sleep(2)
    if not IS_CONTROL:
        def find_manifest() -> str:
            match = re.search(r"has the manifest ([0-9a-f]{64})", " ".join(devnet.get_status(0).get("warnings") or []))
            return match.group(1) if match else ""

        require(wait_until(find_manifest, 60), "the status names no snapshot")
        manifest = find_manifest()
        for index in range(NEWEST):
            devnet.stop_node(index, signal.SIGTERM)
            set_history_settings(devnet, index, accepted_snapshot=manifest)
            devnet.start_node(index)
    later = devnet.submit_transfer(0, create_transfer(2))[1] if devnet.wait_until_ready(0, 100) else {}
    states = [(get_ledger_size(devnet, index), devnet.get_status(index).get("state"), str(devnet.get_status(index).get("reason"))[:70]) for index in range(MEMBER_COUNT)]
    report_result(later.get("position", 0) < 45, f"a new transfer is {later.get('status', 'refused')}; nodes: {states}")
