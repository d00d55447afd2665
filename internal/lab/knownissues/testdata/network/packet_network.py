"""Routes the peer traffic of a devnet through a TUN device that delays, drops and paces real IP packets.

It needs root, nft, ip and unshare, and works only in a network namespace that enter_namespace creates. Node i runs with the
group ID BASE_GID + i, by which source NAT gives it the address 10.0.0.(i + 1).
"""

import fcntl
import heapq
import json
import multiprocessing
import os
import random
import re
import select
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time

BASE_GID = 61000
WAN_ROUND_TRIPS_MS = [[20, 90, 200, 160, 180], [90, 20, 130, 240, 200], [200, 130, 20, 300, 300], [160, 240, 300, 20, 260], [180, 200, 300, 260, 20]]
MAX_QUEUE_DELAY_S = 0.3
MTU_BLACK_HOLE = -1  # As a link's loss: it drops only the packets above 1,400 bytes.


def enter_namespace():
    """Execute the calling script again in a new network namespace."""
    if os.environ.get("PARENT_NETWORK_NAMESPACE", os.readlink("/proc/self/ns/net")) == os.readlink("/proc/self/ns/net"):
        os.environ["PARENT_NETWORK_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_delay_s(profile, source_region, target_region):
    if profile == "harsh":
        return 0.01 if source_region == target_region else 0.3
    return WAN_ROUND_TRIPS_MS[source_region][target_region] / 2000 if profile == "wan" else 0


def forward_packets(device, connection, parent_pid, max_lateness_s):
    links, rates, free_times, queue, sequence = {}, {}, {}, [], 0
    while os.getppid() == parent_pid:
        readable = select.select([device, connection], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 0.5)[0]
        if connection in readable:
            links, rates = connection.recv()
        for _ in range(200 if device in readable else 0):
            try:
                packet = bytearray(os.read(device, 65536))
            except BlockingIOError:
                break
            source, target, now = packet[15] - 1, packet[19] - 1, time.monotonic()
            delay_s, loss = links.get((source, target), (0, 0))
            if packet[0] != 0x45 or random.random() < loss or (loss == MTU_BLACK_HOLE and len(packet) > 1400):
                continue
            limits = [key for key in (("out", source), ("in", target)) if key in rates]
            if any(free_times.get(key, 0) > now + MAX_QUEUE_DELAY_S for key in limits):
                continue
            for key in limits:
                free_times[key] = max(now, free_times.get(key, 0)) + len(packet) * 8 / rates[key]
            packet[13], packet[17], sequence = packet[17], packet[13], sequence + 1  # The swap keeps both checksums.
            heapq.heappush(queue, (max([now] + [free_times[key] for key in limits]) + delay_s, sequence, packet))
        now = time.monotonic()
        if queue and now - queue[0][0] > max_lateness_s.value:
            max_lateness_s.value = now - queue[0][0]
        while queue and queue[0][0] <= now:
            os.write(device, heapq.heappop(queue)[2])


class PacketNetwork:
    def __init__(self, devnet, profile="wan", needs_rates=False):
        assert os.environ["PARENT_NETWORK_NAMESPACE"] != os.readlink("/proc/self/ns/net"), "enter_namespace was not called"
        self.devnet, self.profile, self.node_count = devnet, profile, len(devnet.nodes)
        self.regions = [int(node["member"][7:10]) % 5 for node in devnet.nodes]
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"peers", 0x1001))
        ports = [re.search(r'\[peer\][^\[]*listen_address = "[^"]*:(\d+)"', devnet.get_path(index, "node.toml").read_text())[1] for index in range(self.node_count)]
        commands = ["link set peers up txqueuelen 20000", "route add 10.1.0.0/24 dev peers"] + [f"address add 10.0.0.{index + 1}/32 dev peers" for index in range(self.node_count)]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
        rules = ["add table ip peers"] + [f"add chain ip peers {hook} {{ type nat hook {hook} priority -100; }}" for hook in ("output", "prerouting", "postrouting")]
        rules.append("add chain ip peers reuse { type filter hook postrouting priority 200; }")
        rules.append("add rule ip peers reuse meta l4proto udp drop")  # Datagrams would bypass the forwarder.
        for index, port in enumerate(ports):
            # A reused source port would inherit the connection tracking entry, and so the address, of another node.
            rules.append(f"add rule ip peers reuse tcp flags == syn meta skgid {BASE_GID + index} ip daddr 10.1.0.0/24 ip saddr != 10.0.0.{index + 1} drop")
            rules += [f"add rule ip peers output ip daddr 127.0.0.1 tcp dport {port} meta skgid >= {BASE_GID} dnat to 10.1.0.{index + 1}",
                      f"add rule ip peers postrouting ip daddr 10.1.0.0/24 meta skgid {BASE_GID + index} snat to 10.0.0.{index + 1}",
                      f"add rule ip peers prerouting ip daddr 10.0.0.{index + 1} tcp dport {port} dnat to 127.0.0.1"]
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)
        for name, value in ("ipv4/conf/all/route_localnet", 1), ("netfilter/nf_conntrack_tcp_be_liberal", 1), ("netfilter/nf_conntrack_tcp_timeout_syn_sent", 4):
            with open("/proc/sys/net/" + name, "w") as setting:
                setting.write(str(value))
        self.max_lateness_s = multiprocessing.RawValue("d")  # The most that a lack of CPU time has delayed a packet.
        self.forwarder = None
        if shutil.which("go") and not needs_rates:
            binary = devnet.directory / "packet_forwarder"
            subprocess.run(["go", "build", "-o", binary, "packet_forwarder.go"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)
            self.forwarder = subprocess.Popen([binary, str(device)], pass_fds=[device], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=os.environ | {"GOMAXPROCS": "4", "GOGC": "400"})
            threading.Thread(target=self.read_lateness, daemon=True).start()
        else:
            self.connection, receiver = multiprocessing.Pipe()
            multiprocessing.get_context("fork").Process(target=forward_packets, args=(device, receiver, os.getpid(), self.max_lateness_s), daemon=True).start()
        self.set_links()
        devnet.start_node = self.start_node

    def start_node(self, index, command=None):
        node = self.devnet.nodes[index]
        with open(node["log_file"], "ab") as log_file:
            self.devnet.processes[index] = subprocess.Popen(command or node["command"], stdout=log_file, stderr=log_file, group=BASE_GID + index, env=os.environ | {"GOMAXPROCS": "2"})
        node["pid"] = self.devnet.processes[index].pid

    def restart_nodes(self):
        """Only a node that start_node has started uses the TUN device."""
        for index in range(self.node_count):
            self.devnet.signal_node(index, signal.SIGKILL)
        while any(map(self.devnet.is_running, range(self.node_count))):
            time.sleep(0.1)
        time.sleep(0.5)
        for index in range(self.node_count):
            self.start_node(index)
        return all(self.devnet.wait_until_ready(index) for index in range(self.node_count))

    def set_links(self, get_loss=lambda source, target: 0, get_extra_delay_s=lambda source, target: 0, rates=None):
        """rates maps ("in", index) or ("out", index) to bits per second."""
        indexes = range(self.node_count)
        links = {(source, target): (get_delay_s(self.profile, self.regions[source], self.regions[target]) + get_extra_delay_s(source, target), float(get_loss(source, target)))
                 for source in indexes for target in indexes}
        if self.forwarder:
            print(json.dumps([[*key, *link] for key, link in links.items()]), file=self.forwarder.stdin, flush=True)
        else:
            self.connection.send((links, rates or {}))

    def read_lateness(self):
        for line in self.forwarder.stdout:
            self.max_lateness_s.value = max(self.max_lateness_s.value, float(line))

    def count_device_drops(self):
        """Return the packets that the TUN device dropped because the forwarder read too slowly."""
        return json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "peers"]))[0]["stats64"]["tx"]["dropped"]
