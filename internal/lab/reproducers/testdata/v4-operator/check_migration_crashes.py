#!/usr/bin/env python3
"""Kills a subscriber at random system calls of its first starts after an upgrade, with a power loss on ext4 after most kills.

Usage: check_migration_crashes.py DURATION_S [--format-1]. Needs root, strace and loop devices.
After each round, the statement, searches, the revoked token and (from 0.3.0) the pending transfers must be intact.
"""

import fcntl
import struct

from file_support import *
import volumes

volumes.enter_mount_namespace()
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
IS_FORMAT_1, NODE, SIGNERS = "--format-1" in sys.argv, 4, [0, 1, 2, 3]
first_binary = get_binary(is_released=True) if IS_FORMAT_1 else get_previous_binary()
deadline = time.monotonic() + int(sys.argv[1])


def cut_power():
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    volumes.run_program("umount", directory)
    volumes.mount_image(image, directory)


def read_history():
    entries = [(entry["position"], entry["id"], entry["amount"], entry.get("memo")) for entry in list_statement_entries(devnet, NODE)]
    return entries, [len(devnet.send_request(NODE, f"/v1/transfers/search?reference=E{number}")[1].get("transfers") or []) for number in range(0, 300, 30)]


with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", member_count=5, binary=first_binary)
    old_transfers = []
    for number in range(10):
        transfers = [create_transfer(0, "0.01", memo=f"memo {number} {offset} " + "x" * 200) for offset in range(2000)]
        require(devnet.send_request(NODE, "/v1/transfers/bulk?wait=final", {"transfers": transfers})[0] == 200, "bulk failed")
        old_transfers.append(transfers[number])
    message_file = write_file(devnet, build_pacs008("M", [build_transaction(f"E{number}", "1.00", str(uuid.uuid4()), NODE, 0) for number in range(300)]))
    run_client(devnet, NODE, "transfer", "--file", message_file, binary=first_binary, must_succeed=True)
    revoked_token = None
    if not IS_FORMAT_1:
        revoked_token = devnet.send_request(NODE, "/v1/tokens", {"name": "old", "scopes": ["read"]})[1]["token"]
        run_client(devnet, NODE, "token", "revoke", "old", binary=first_binary, must_succeed=True)
    expected_entries = [(entry["position"], entry["id"], entry["amount"], entry.get("memo")) for entry in list_statement_entries(devnet, NODE)]
    devnet.stop_node(NODE)
    if IS_FORMAT_1:
        for index in SIGNERS:
            upgrade_node(devnet, index, get_previous_binary())
        for version in (2, 3):
            activate_version(devnet, SIGNERS, version, get_previous_binary())
    directory, template, image = devnet.get_path(NODE, ""), workspace[0] / "template", workspace[0] / "image"
    shutil.copytree(directory, template)
    failure_count = round_count = kill_count = 0
    while time.monotonic() < deadline:
        image.unlink(missing_ok=True)
        volumes.create_image(image, 500)
        volumes.mount_image(image, directory)
        shutil.copytree(template, directory, dirs_exist_ok=True)
        volumes.run_program("sync", "-f", directory)
        pending = []
        if not IS_FORMAT_1:
            devnet.start_node(NODE, [first_binary, *devnet.nodes[NODE]["command"][1:]])
            wait_until_all_ready(devnet, [NODE])
            for index in SIGNERS:
                devnet.signal_node(index, signal.SIGKILL)
            pending = [create_transfer(1, "0.02", memo="pending") for _ in range(20)]
            status, body = devnet.send_request(NODE, "/v1/transfers/bulk", {"transfers": pending})
            require(all(result.get("status") == "pending" for result in body["results"]), f"not pending: {body}")
            devnet.stop_node(NODE)
        command, faults = [get_binary(), *devnet.nodes[NODE]["command"][1:]], []
        for _ in range(random.randint(2, 5)):
            calls, limit = random.choice([("fsync", 14), ("fdatasync", 10), ("renameat,renameat2", 4), ("unlinkat", 6), ("write,pwrite64", 60), ("mkdirat", 3)])
            when = random.randint(1, limit)
            devnet.start_node(NODE, ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL:when={when}", *command])
            process = devnet.processes[NODE]
            try:
                process.wait(random.uniform(0.5, 2.5))
                kill_count += 1
            except subprocess.TimeoutExpired:
                with suppress(OSError):
                    for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
                        os.kill(int(pid), signal.SIGKILL)
            faults.append((calls, when, process.wait()))
            time.sleep(0.1)
            if random.random() < 0.7:
                cut_power()
        devnet.start_node(NODE, command)
        for index in SIGNERS if pending else []:
            devnet.start_node(index)
        problems = [fault for fault in faults if fault[2] not in (-9, 137)]
        if not devnet.wait_until_ready(NODE, 40):
            problems.append("not ready: " + devnet.get_path(NODE, "node.log").read_text()[-1200:])
        else:
            problems += [f"pending transfer: {body}" for transfer in pending if (body := look_up_transfer(devnet, NODE, transfer["id"], "?wait=final&timeout=15s")[1]).get("status") != "final"][:1]
            entries, match_counts = read_history()
            if entries[:len(expected_entries)] != expected_entries:
                problems.append(f"the statement differs: {len(entries)} entries")
            if set(match_counts) != {1}:
                problems.append(f"search results: {match_counts}")
            if revoked_token and devnet.send_request(NODE, "/v1/status", token=revoked_token)[0] != 401:
                problems.append("the revoked token works")
            problems += [f"repeat: {body}" for transfer in old_transfers if (body := devnet.submit_transfer(NODE, transfer)[1]).get("position", 1e9) > expected_entries[-1][0]][:1]
        round_count, failure_count = round_count + 1, failure_count + bool(problems)
        print(round_count, faults, problems or "ok", flush=True)
        devnet.stop_node(NODE)
        volumes.run_program("umount", directory)
    report_result(failure_count > 0, f"{failure_count} of {round_count} rounds failed, with {kill_count} injected kills")
