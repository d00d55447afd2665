#!/usr/bin/env python3
"""Downloads backups slowly while the node commits, writes snapshots and prunes, then restores each and compares the statement.

Usage: check_slow_backups.py ROUND_COUNT
"""

import threading

from file_support import *

SHORT_DURATIONS = {"merge_depth_ms": 5000, "epoch_grace_ms": 2000, "max_lifetime_ms": 30000, "default_lifetime_ms": 30000, "duplicate_window_ms": 70000}
NODE = 0


def send_load():
    while not is_stopped.wait(0.4):
        devnet.send_request(1, "/v1/transfers/bulk?wait=final&omit_memos=true", {"transfers": [create_transfer(NODE, "0.01", memo=os.urandom(300).hex()) for _ in range(1000)]})


def list_entries():
    return [(entry["position"], entry["id"], entry.get("memo")) for entry in list_statement_entries(devnet, NODE)]


with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", parameters=SHORT_DURATIONS, is_started=False)
    config_file = devnet.get_path(NODE, "node.toml")
    config_file.write_text(re.sub("(?m)^retention = .*\n", "", config_file.read_text()).replace("\n[history]\n", '\n[history]\nretention = "15s"\n'))
    for index in range(4):
        devnet.start_node(index)
    wait_until_all_ready(devnet)
    problems, path, node = [], workspace[0] / "backup.tar", devnet.nodes[NODE]
    for round_number in range(int(sys.argv[1])):
        is_stopped = threading.Event()
        thread = threading.Thread(target=send_load)
        thread.start()
        time.sleep(20)
        deadline = time.monotonic() + 40
        try:
            with OPENER.open(urllib.request.Request(node["api_url"] + "/v1/backup", headers={"Authorization": "Bearer " + node["api_token"]})) as response, open(path, "wb") as file:
                while data := response.read(200_000):
                    file.write(data)
                    time.sleep(0.5 if time.monotonic() < deadline else 0)
        except Exception as error:
            problems.append(f"download: {error!r} {[line for line in open(node['log_file']) if 'backup failed' in line][-1:]}")
            continue
        finally:
            is_stopped.set()
            thread.join()
        time.sleep(1)
        expected = list_entries()
        devnet.wipe_disk(NODE)
        result = run_program(workspace[0], "restore", "--config", config_file, path, must_succeed=False)
        devnet.start_node(NODE)
        is_complete = wait_until(lambda: (status := devnet.get_status(NODE)).get("state") == "ready" and not status["history"].get("member_gaps"), 120)
        if result.returncode != 0 or not is_complete or list_entries() != expected:
            problems.append(f"round {round_number}: {result.stderr} {devnet.get_path(NODE, 'node.log').read_text()[-1000:]}")
        print(round_number, len(expected), result.stdout.split(", as of")[0], flush=True)
    report_result(bool(problems), str(problems))
