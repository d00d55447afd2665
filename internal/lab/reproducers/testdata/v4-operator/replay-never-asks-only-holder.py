#!/usr/bin/env python3
"""A replaying node never asks the one signer that has its blocks, if that signer did not sign an old epoch's end. --control keeps that signer running."""
from storage_support import *

HOLDER, RETURNING, MEMBER_COUNT, TIMEOUT_S = 0, 3, 9, int(os.environ.get("TIMEOUT_S", 45))
PRUNING = [index for index in range(MEMBER_COUNT) if index not in (HOLDER, RETURNING)]

with create_workspace() as workspace:
    devnet = start_ledger(workspace, MEMBER_COUNT, {index: {"retention": "15s"} for index in PRUNING})
    for currency in ("SEK", "NOK"):
        time.sleep(18)  # An epoch of over 15 s is fetched only through history requests.
        pay_transfers(devnet, 1, RETURNING, 5)
        result = run_governance(devnet, HOLDER, "propose", "--currency", currency)
        require(result.returncode == 0, result.stderr)
        if not IS_CONTROL:
            devnet.stop_node(HOLDER, signal.SIGTERM)
        for index in range(1, 7):
            require((vote := run_governance(devnet, index, "vote", json.loads(result.stdout)["hash"])).returncode == 0, vote.stderr)
        if not IS_CONTROL:
            devnet.start_node(HOLDER)
        wait_until_all_ready(devnet, [HOLDER])
    position = pay_transfers(devnet, 1, RETURNING, 5)[-1]["position"]
    require(wait_until(lambda: all(get_history(devnet, index)["first_position"] > position for index in PRUNING), 60), "the others have not pruned")
    require(get_history(devnet, HOLDER)["first_position"] == 0, "the holder lacks history")
    devnet.wipe_disk(RETURNING)
    devnet.start_node(RETURNING)
    start_time = time.time()
    is_ready = devnet.wait_until_ready(RETURNING, TIMEOUT_S)
    status = devnet.get_status(RETURNING)
    report_result(not is_ready, f"{status['state']} after {time.time() - start_time:.0f} s, in epoch {status['checkpoint']['epoch']}; {status.get('reason', '')[:100]}; {status['history']}")
