"""Copies the data directory and takes a backup of one node of a release in several states, and opens each with the current programs.

Usage: check_released_directories.py RELEASE_BIN_DIRECTORY. The states are pruned, after a snapshot, killed in a backfill, backfilled, and restored.
Each copy must start twice, and serve the statement that the release served.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "v4-archive"))
from archive_support import *

released, TARGET, copies, problems = str(Path(sys.argv[1], "lindqvist")), 4, [], []
with create_workspace() as workspace:
    devnet = start_ledger(workspace, 5, {1: {"retention": "15s"}, 2: {"retention": "15s"}, 3: {"retention": "15s"}, TARGET: {"retention": "15s", "max_replay_entries": 1}}, released, genesis_flags=())
    data = Path(devnet.nodes[TARGET]["data_dir"])
    def read_statement():
        status, body = devnet.send_request(TARGET, f"/v1/accounts/{format_member(TARGET)}/usd/statement?limit=10000")
        return [(line["position"], line["balance"]) for line in body["entries"]] if status == 200 else None
    def pay(is_running=True):
        devnet.submit_transfer(1, create_transfer(TARGET, "99999999.00"))
        if is_running:
            pay_transfers(devnet, TARGET, 1, 40)
        for _ in range(3):
            pay_transfers(devnet, 1, TARGET, 60), pay_transfers(devnet, 1, 2, 900)
        devnet.submit_transfer(1, create_transfer(TARGET, credit_account="missing"))
        return pay_transfers(devnet, 1, 2, 1)[0]["position"]
    def wait_for_pruning(indexes, position):
        require(wait_until(lambda: all(get_history(devnet, index).get("first_position", 0) > position for index in indexes), 90), "no pruning")
    def capture(name, has_backup=True):
        statement = read_statement() if has_backup else None
        if has_backup and not run_client(devnet, TARGET, "backup", "--output", workspace[0] / f"{name}.tar", binary=released).returncode:
            copies.append((workspace[0] / f"{name}.tar", statement))
        history = get_history(devnet, TARGET)
        devnet.stop_node(TARGET)
        shutil.copytree(data, workspace[0] / name)
        copies.append((workspace[0] / name, statement))
        log_message("captured", name, statement and len(statement), history)
    def recover(name):
        devnet.start_node(TARGET)
        deadline = time.monotonic() + 25
        while not get_history(devnet, TARGET).get("member_gaps") and time.monotonic() < deadline:
            time.sleep(0.01)
        time.sleep(random.random() * 0.3)
        capture(name + "-killed", False)
        devnet.start_node(TARGET)
        wait_for_backfill(devnet, TARGET, 40)
        capture(name)
    wait_for_pruning([TARGET], pay())
    capture("pruned")
    wait_for_pruning([1, 2, 3], pay(False))
    recover("outage")
    shutil.rmtree(data)
    recover("wiped")
    devnet.start_node(TARGET)
    wait_until_all_ready(devnet, [TARGET])
    wait_for_pruning([TARGET], pay())
    capture("wiped-and-pruned")
    devnet.nodes[TARGET]["command"][0] = get_binary()
    for path, expected in copies:
        shutil.rmtree(data)
        if path.suffix == ".tar":
            result = run_program(devnet.get_path(TARGET, ""), "restore", "--config", "node.toml", path, must_succeed=False)
            if result.returncode:
                problems.append(f"{path.name}: {result.stderr}")
                data.mkdir(exist_ok=True)
                continue
        else:
            shutil.copytree(path, data)
        for attempt in range(2):
            devnet.start_node(TARGET)
            wait_until(lambda: not devnet.is_running(TARGET) or read_statement(), 40)
            actual = read_statement()
            log_message(path.name, actual and len(actual), devnet.get_status(TARGET).get("state"), get_history(devnet, TARGET))
            if not actual or (expected and actual[:len(expected)] != expected):
                problems.append(f"{path.name}: {str(devnet.get_status(TARGET))[:500]} {devnet.get_path(TARGET, 'node.log').read_text()[-600:]}")
                log_message(problems[-1])
            devnet.stop_node(TARGET)
    report_result(bool(problems), str(problems))
