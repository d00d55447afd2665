#!/usr/bin/env python3
"""Cuts the power of an ext4 volume during and directly after `restore`, with signed and unauthenticated backups.

Usage: check_restore_power_loss.py DURATION_S. Needs root, strace and loop devices.
A repeated restore must succeed unless the interrupted one was complete, and the node must then have the whole statement.
"""

import fcntl
import struct

from file_support import *
import volumes

volumes.enter_mount_namespace()
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, NODE = 0x8004587D, 2, 4


def cut_power():
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    volumes.run_program("umount", directory)
    volumes.mount_image(image, directory)


def list_entries():
    return [(entry["position"], entry["id"], entry.get("memo")) for entry in list_statement_entries(devnet, NODE)]


with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", member_count=5)
    devnet.send_request(NODE, "/v1/transfers/bulk?wait=final", {"transfers": [create_transfer(0, "0.01", memo=f"memo {number}") for number in range(5000)]})
    backups = [workspace[0] / "unauthenticated.tar", workspace[0] / "signed.tar"]
    run_client(devnet, NODE, "backup", "--output", backups[0], must_succeed=True)
    run_program(devnet.get_path(NODE, ""), "keygen", "rotate", "--output", "new.json", "identity", "consensus", "payment")
    upgrade_node(devnet, NODE)
    run_client(devnet, NODE, "backup", "--output", backups[1], must_succeed=True)
    expected, directory, image = list_entries(), Path(devnet.nodes[NODE]["data_dir"]), workspace[0] / "image"
    devnet.wipe_disk(NODE)
    deadline, round_count, problems = time.monotonic() + int(sys.argv[1]), 0, []
    while time.monotonic() < deadline:
        image.unlink(missing_ok=True)
        volumes.create_image(image, 400)
        volumes.mount_image(image, directory)
        command, steps = [get_binary(), "restore", "--config", devnet.get_path(NODE, "node.toml"), random.choice(backups)], []
        while not steps or steps[-1][2] not in (0, 1):
            calls, limit = random.choice([("fsync", 60), ("fdatasync", 8), ("renameat,renameat2", 4), ("unlinkat", 20), ("mkdirat", 12)])
            when = random.randint(1, limit)
            result = subprocess.run(["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL:when={when}", *command], capture_output=True, text=True)
            steps.append((calls, when, result.returncode))
            cut_power()
        devnet.start_node(NODE)
        if (result.returncode == 1 and "never overwritten" not in result.stderr) or not devnet.wait_until_ready(NODE, 30) or list_entries() != expected:
            problems.append((command[-1].name, steps, result.stderr, devnet.get_path(NODE, "node.log").read_text()[-800:]))
        round_count += 1
        devnet.stop_node(NODE)
        volumes.run_program("umount", directory)
    report_result(bool(problems), f"{len(problems)} of {round_count} rounds failed: {problems[:3]}")
