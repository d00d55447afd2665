"""Extends Cluster with real packets (--packets) and with real power losses on loop devices (--volumes). Both need root.

Run it in private network and mount namespaces: unshare --net --mount --propagation private. LINDQVIST_FORWARDER is v4-core/forwarder, built.
"""

import ctypes
import fcntl
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from cluster import Cluster, require, wait_until

CLONE_NEWNET, TUNSETIFF, IFF_TUN_WITHOUT_PACKET_INFO = 0x40000000, 0x400454CA, 0x1001
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH, LOOP_MAJOR = 0x8004587D, 2, 7
CLONE_NEWNS, PEER_PORT = 0x20000, 21700
LIBC = ctypes.CDLL(None, use_errno=True)


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


class MachineCluster(Cluster):
    namespaces, forwarder, agents = None, None, {}

    def enter_namespace(self, node):
        if self.namespaces and node is not None:
            require(LIBC.setns(self.namespaces[node], CLONE_NEWNET) == 0, f"setns failed with errno {ctypes.get_errno()}")

    def open_connection(self, node, timeout_s):
        self.enter_namespace(node)  # Its caller connects before it opens another connection.
        return super().open_connection(node, timeout_s)

    def run_command(self, *arguments, node=None, **options):
        self.enter_namespace(node)
        return super().run_command(*arguments, node=node, **options)

    def prepare_machines(self):
        if self.options.volumes:
            require(LIBC.unshare(CLONE_NEWNS) == 0, f"unshare failed with errno {ctypes.get_errno()}")
            run_program("mount", "--make-rprivate", "/")
            for node in range(self.node_count):
                self.create_volume(node)
        if self.options.packets:
            self.create_packet_network()

    def configure_payment_keys(self):
        self.agents = {}
        keyless_nodes = [self.list_nodes(member)[-1] for member in (0, 1)] * self.options.keyless
        for node in keyless_nodes:
            self.devnet.set_node_setting(node, "payment_file", "")
            for key_file in self.devnet.get_path(node, "keys").rglob("payment*.key"):
                key_file.unlink()
        for node in [node for member in self.members_by_load[:3] for node in self.list_nodes(member) if node not in keyless_nodes] * self.options.agents:
            from cryptography.hazmat.primitives import serialization
            key_file, agent_file = self.devnet.get_path(node, "keys/payment.key"), self.directory / f"agent-{node}.key"
            key = serialization.load_pem_private_key(key_file.read_bytes(), None)
            shutil.copy(key_file, key_file.with_name("payment-client.key"))
            agent_file.touch(0o600)
            agent_file.write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.OpenSSH, serialization.NoEncryption()))
            key_file.write_text(f'socket="{agent_file.with_suffix(".sock")}" {key.public_key().public_bytes(serialization.Encoding.OpenSSH, serialization.PublicFormat.OpenSSH).decode()} payment\n')
            self.start_agent(node)

    def start_agent(self, node):
        programs, socket_file = Path(os.environ["LINDQVIST_OPENSSH"]), self.directory / f"agent-{node}.sock"
        socket_file.unlink(missing_ok=True)
        self.agents[node] = subprocess.Popen([programs / "ssh-agent", "-D", "-a", socket_file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        require(wait_until(socket_file.exists, 20), f"the agent of node {node} did not start")
        subprocess.run([programs / "ssh-add", socket_file.with_suffix(".key")], env={"SSH_AUTH_SOCK": str(socket_file)}, check=True, capture_output=True)

    def interrupt_agent(self, action, node, duration_s):
        self.add_record("fault", node=node, action=action)
        self.agents[node].send_signal(signal.SIGSTOP if action == "agent-pause" else signal.SIGKILL)
        time.sleep(duration_s)
        if action == "agent-pause":
            self.agents[node].send_signal(signal.SIGCONT)
        else:
            self.agents[node].wait()
            self.start_agent(node)
        self.add_record("fault", node=node, action="agent-resume")

    def get_image(self, node):
        return self.directory / f"volume-{node}.img"

    def create_volume(self, node):
        directory, staging = self.devnet.get_path(node, ""), self.directory / "staging"
        log_file = self.devnet.nodes[node]["log_file"] = str(self.directory / f"node-{node}.log")
        Path(log_file).touch()
        directory.rename(staging)
        directory.mkdir()
        run_program("truncate", "-s", "4G", self.get_image(node))
        run_program("mkfs.ext4", "-q", "-J", "size=32", "-N", 20000, self.get_image(node))
        self.mount_volume(node)
        shutil.copytree(staging, directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("tokens"))
        shutil.rmtree(staging)

    def mount_volume(self, node):
        run_program("mount", "-o", "loop,discard,commit=60,noauto_da_alloc", self.get_image(node), self.devnet.get_path(node, ""))

    def sync_volumes(self, nodes=None):
        for node in nodes or range(self.node_count) if self.options.volumes else []:
            run_program("sync", "-f", self.devnet.get_path(node, "node.toml"))

    def cut_power(self, node, failure_s=0):
        """Discard whatever the node has not synced. Its keys are unreadable for the clients until the volume is mounted again."""
        directory = self.devnet.get_path(node, "")
        self.add_record("fault", node=node, action="power-cut")
        if not failure_s:
            self.stop_node(node)
        descriptor = os.open(directory, os.O_RDONLY)
        require(os.major(os.fstat(descriptor).st_dev) == LOOP_MAJOR and os.path.ismount(directory), f"{directory} is not the node's loop volume")
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        if failure_s:  # The running node gets EIO for that long.
            time.sleep(failure_s)
            self.record_exit(node)
            self.stop_node(node)
        while subprocess.run(["umount", directory], capture_output=True).returncode:
            time.sleep(0.1)
        self.mount_volume(node)

    def record_exit(self, node):
        process = self.devnet.processes[node]
        self.add_record("disk-fault-exit", node=node, status=process.poll(), log=Path(self.devnet.nodes[node]["log_file"]).read_text(errors="replace")[-500:])

    def fill_volume(self, node, duration_s):
        filler = self.devnet.get_path(node, "filler")
        self.add_record("fault", node=node, action="disk-full")
        with filler.open("wb") as file:
            size_bytes, step_bytes = 0, 1 << 30
            while step_bytes >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), size_bytes, step_bytes)
                    size_bytes += step_bytes
                except OSError:
                    step_bytes //= 4
        time.sleep(duration_s)
        self.record_exit(node)
        if not self.devnet.is_running(node) and self.random.random() < 0.5:
            self.start_node(node)
            time.sleep(2)
        filler.unlink()
        self.sync_volumes([node])
        time.sleep(1)
        if not self.devnet.is_running(node):
            self.start_node(node)

    def freeze_volume(self, node, duration_s):
        self.add_record("fault", node=node, action="disk-hang")
        run_program("fsfreeze", "--freeze", self.devnet.get_path(node, ""))
        try:
            time.sleep(duration_s)
        finally:
            run_program("fsfreeze", "--unfreeze", self.devnet.get_path(node, ""))
        self.add_record("fault", node=node, action="disk-resume")

    def inject_fault(self, action, node, duration_s):
        if action.startswith("agent-"):
            return node in self.agents and self.interrupt_agent(action, node, 2 * duration_s)
        if action == "disk-full":
            return self.fill_volume(node, min(duration_s, 5) + 1)
        if action == "disk-hang":
            return self.freeze_volume(node, duration_s + 2)
        if action == "disk-error":
            self.cut_power(node, min(duration_s, 3) + 0.5)
            return self.start_node(node)
        if action == "kill" and self.options.volumes:
            self.cut_power(node)
            time.sleep(duration_s)
            return self.start_node(node)
        super().inject_fault(action, node, duration_s)

    def create_packet_network(self):
        genesis, descriptors, namespaces = json.loads(Path(self.devnet.genesis_file).read_text()), [], []
        for node, member in enumerate(genesis["configuration"]["members"]):
            member["address"] = f"10.77.0.{node + 1}:{PEER_PORT}"
            require(LIBC.unshare(CLONE_NEWNET) == 0, f"unshare failed with errno {ctypes.get_errno()}")
            namespaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
            descriptors.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(descriptors[-1], TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_WITHOUT_PACKET_INFO))
            subprocess.run(["ip", "-batch", "-"], input=f"link set lo up\naddr add 10.77.0.{node + 1}/24 dev tun0\nlink set tun0 txqueuelen 10000 up\n", text=True, check=True)
            config_file, command = self.devnet.get_path(node, "node.toml"), self.devnet.nodes[node]["command"]
            config_file.write_text(re.sub('(?m)^listen_address = ".*"$', f'listen_address = ":{PEER_PORT}"', config_file.read_text(), count=1))
            if "lie" not in self.options.faults or node != self.archive_node - 1:  # Only lindqvist-lab can lie.
                command[:] = [command[0].removesuffix("-lab"), *command[1:4]]
        Path(self.devnet.genesis_file).write_text(json.dumps(genesis))
        self.namespaces = namespaces
        self.forwarder = subprocess.Popen([os.environ["LINDQVIST_FORWARDER"], *map(str, descriptors)], stdin=subprocess.PIPE, text=True, pass_fds=descriptors)
        self.set_rules([])
        for name in "send_request", "start_node":
            setattr(self.devnet, name, lambda node, *arguments, method_=getattr(self.devnet, name), **options: (self.enter_namespace(node), method_(node, *arguments, **options))[1])

    def set_rules(self, rules):
        self.forwarder.stdin.write(json.dumps([json.loads(self.options.packets), *rules]) + "\n")
        self.forwarder.stdin.flush()

    def apply_partitions(self):
        """A partition drops both directions, one direction, or one protocol."""
        for fault in self.partitions:
            time.sleep(max(0, self.start_time + fault["at_seconds"] - time.time()))
            rules = [{"from": source, "to": target, "loss_ratio": 1} for source, target in (fault["sides"], fault["sides"][::-1])] if "sides" in fault else []
            rules = self.random.choice([rules, rules, rules, rules[:1], rules[1:], [rule | {"protocol": 6} for rule in rules], [rule | {"protocol": 17} for rule in rules]])
            self.add_record("packet-rules", rules=rules)
            self.set_rules(rules)

    def run_faults(self):
        if self.options.packets:
            threading.Thread(target=self.apply_partitions, daemon=True).start()
        super().run_faults()

    def stop_cluster(self):
        super().stop_cluster()
        for agent in self.agents.values():
            agent.kill()
        if self.forwarder:
            self.forwarder.kill()
        for node in range(self.node_count) if self.options.volumes and self.devnet else []:
            subprocess.run(["umount", self.devnet.get_path(node, "")], capture_output=True)
