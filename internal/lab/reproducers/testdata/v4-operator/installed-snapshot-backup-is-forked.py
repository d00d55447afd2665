"""After a loss of every disk, the newest backup is the first that a subscriber allows after it has installed a snapshot.

With --control that backup is taken 3 s after the subscriber is ready.
"""

import re

from operator_support import *

SIGNERS, NEWEST, ENTRY_COUNT = [0, 1, 2, 3], 4, 6
PARAMETERS = {"merge_depth_ms": 20000, "epoch_grace_ms": 2000, "max_lifetime_ms": 30000, "default_lifetime_ms": 30000, "duplicate_window_ms": 120000}


def pay_transfers(debtor: int, creditor: int) -> None:
    for _ in range(ENTRY_COUNT // 2):
        require(devnet.submit_transfer(debtor, create_transfer(creditor, id=create_dated_id(), memo="invoice"))[0] == 200, "a transfer failed")


def request_backup(index: int) -> subprocess.CompletedProcess:
    return run_client(devnet, index, "backup", "--output", "node.tar")


def read_snapshot_height(index: int) -> float:
    return float(re.search(r"(?m)^lindqvist_snapshot_height (\S+)", devnet.send_request(index, "/metrics")[1].decode())[1])


def poll_until(predicate: Callable[[], object], message: str) -> None:
    """Poll every 10 ms, because the first commit follows the installation within a second."""
    deadline = time.monotonic() + 60
    while not predicate():
        require(time.monotonic() < deadline, message)
        time.sleep(0.01)


with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", NEWEST + 1, len(SIGNERS), PARAMETERS)
    pay_transfers(0, NEWEST)
    for index in SIGNERS:
        require(request_backup(index).returncode == 0, f"the backup of node {index} failed")
    pay_transfers(NEWEST, 0)
    devnet.wipe_disk(NEWEST)
    config_path = devnet.get_path(NEWEST, "node.toml")  # The setting stands for a ledger of over 5 million entries.
    config_path.write_text(re.sub("(?m)^max_replay_entries = .*\n", "", config_path.read_text()).replace("\n[history]\n", "\n[history]\nmax_replay_entries = 1\n"))
    height = devnet.get_status(0)["checkpoint"]["height"]
    require(wait_until(lambda: read_snapshot_height(0) > height, 40), "the signers took no snapshot")
    time.sleep(7)  # The subscriber's head is then too old for a collection of offers.
    devnet.start_node(NEWEST)
    poll_until(lambda: devnet.get_status(NEWEST).get("history", {}).get("first_position"), "the subscriber has not started from a snapshot")
    if IS_CONTROL:
        wait_until_all_ready(devnet)
        time.sleep(3)
    results = []
    poll_until(lambda: results.append(request_backup(NEWEST)) or results[-1].returncode == 0, "the subscriber refuses every backup")
    print(f"{len(results) - 1} backups were refused.", results[0].stderr.strip())

    for index in range(len(devnet.nodes)):
        devnet.stop_node(index)
    for index, node in enumerate(devnet.nodes):
        shutil.rmtree(node["data_dir"])
        run_program(devnet.get_path(index, ""), "restore", "--config", "node.toml", "node.tar")
        devnet.start_node(index)
    time.sleep(5)
    for index in SIGNERS[:3]:
        devnet.stop_node(index, signal.SIGTERM)
        run_program(devnet.get_path(index, ""), "override-recovery", "--config", "node.toml", "--accept-risk")
        devnet.start_node(index)
    has_resumed = devnet.wait_until_ready(0, 150)
    ledger_size = devnet.get_status(0)["checkpoint"]["ledger_size"]
    report_result(not has_resumed or ledger_size < ENTRY_COUNT, f"resumed: {has_resumed}, with {ledger_size} of the newest backup's {ENTRY_COUNT} entries")
