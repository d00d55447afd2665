"""A5, B2, B3: finality resumes by itself when a quorum of intact signers runs.

Signer 2 cannot write snapshots, which does not stop it. Signer 3 is down for longer than the retention period of the others. Signer 2 then fails, and signer 3 returns.
With --control signer 2 can write snapshots. Only then must the signers prune, because they keep the blocks after the last snapshot that a quorum attests.
"""

from known_support import *

FAILING, RETURNING = 2, 3


def has_block_segment(index, number):
    return devnet.get_path(index, f"data/blocks/log/{number:010d}.log").exists()


def get_height():
    return devnet.get_status(0)["checkpoint"]["height"]


with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", parameters=SHORT_DURATIONS, is_started=False)
    for index in range(4):
        set_history_settings(devnet, index, retention="15s")
    start_nodes(devnet, range(4))
    devnet.stop_node(RETURNING)
    if not IS_CONTROL:  # Every write below that path now fails.
        shutil.rmtree(devnet.get_path(FAILING, "data/snapshots"), ignore_errors=True)
        devnet.get_path(FAILING, "data/snapshots").write_bytes(b"")
    for request_index in range(200):
        if not has_block_segment(0, 2):
            pay_in_bulk(devnet, request_index % 2, 2, 1000, memo="x" * 2000)
    require(has_block_segment(0, 2), "signer 0 has not filled a segment")
    has_pruned = wait_until(lambda: not has_block_segment(0, 1) and not has_block_segment(1, 1), 90)
    require(has_pruned or not IS_CONTROL, "signers 0 and 1 deleted no blocks")
    require(devnet.get_status(FAILING).get("state") == "ready", "signer 2 has stopped")
    devnet.stop_node(FAILING)
    time.sleep(2)
    stalled_height = get_height()
    devnet.start_node(RETURNING)
    has_resumed = wait_until(lambda: get_height() > stalled_height, 75)
    warnings = [line for line in devnet.get_path(RETURNING, "node.log").read_text().splitlines() if "level=WARN" in line]
    report_result(not has_resumed, f"finality resumed within 75 s with 3 of 4 signers: {has_resumed}; signer 3 is {devnet.get_status(RETURNING).get('state')}, and logs {warnings[-1:]}")
