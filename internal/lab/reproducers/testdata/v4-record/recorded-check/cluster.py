"""A lab devnet with secondary nodes, a fault injector, and an HTTP client that records every exchange."""

import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from datetime import datetime, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "lib"))
from devnet import Devnet, format_member, get_binary, require, wait_until  # noqa: E402

OPENING_BALANCES = {"usd": ("USD", "1000000.00"), "eur": ("EUR", "1000000.00"), "low": ("USD", "30.00"), "low-eur": ("EUR", "30.00"),
                    "gate": ("USD", "30.00"), "toggle": ("USD", "30.00"), "order-0": ("USD", "10.00"), "order-1": ("USD", "0.00"), "order-2": ("USD", "0.00")}
SHORT_TIMING = {"merge_depth_ms": 10_000, "epoch_grace_ms": 10_000, "default_lifetime_ms": 30_000}
SHORT_ARCHIVE = {"archive_segment_entries": 1024, "archive_keeper_count": 4}
TIMINGS = {"default": {}, "short": SHORT_TIMING, "short-window": SHORT_TIMING | {"max_lifetime_ms": 40_000, "duplicate_window_ms": 40_000},
           "double-window": SHORT_TIMING | {"max_lifetime_ms": 30_000, "duplicate_window_ms": 62_000}}


def format_time(unix_s):
    return datetime.fromtimestamp(round(unix_s, 3), timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def allocate_address():
    """Return a loopback address with a free port below the ephemeral range."""
    while True:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", random.SystemRandom().randrange(26000, 27000)))
                return "%s:%d" % probe.getsockname()
            except OSError:
                pass


class Cluster:
    def __init__(self, options, directory, record_file):
        self.options, self.directory, self.record_file = options, directory / "devnet", record_file
        self.member_count, self.node_count = options.members, options.members + options.secondaries + options.third_nodes
        self.signer_count = self.member_count - options.subscribers
        self.archive_node = self.signer_count - 1  # Keeps its disk and all history.
        # In descending order of load: two signers with secondary nodes, and a subscriber between them.
        self.members_by_load = list(dict.fromkeys([0, self.member_count - 1, 1, 2, *range(self.member_count)]))
        self.record_lock, self.thread_state = threading.Lock(), threading.local()
        self.random = random.Random(options.seed)
        self.devnet = self.process = None
        self.outage_end, self.is_activating = 0, False
        self.busy_nodes, self.disk_fault_lock = set(), threading.Lock()

    def get_member(self, node):
        secondary_index = node - self.member_count
        return node if secondary_index < 0 else secondary_index if secondary_index < self.options.secondaries else secondary_index - self.options.secondaries

    def list_nodes(self, member):
        return [node for node in range(self.node_count) if self.get_member(node) == member]

    def add_record(self, kind, **fields):
        line = json.dumps({"kind": kind, "end": time.time(), **fields}, separators=(",", ":"))
        with self.record_lock:
            self.record_file.write(line + "\n")

    def open_connection(self, node, timeout_s):
        return http.client.HTTPConnection(self.devnet.nodes[node]["api_url"].removeprefix("http://"), timeout=timeout_s)

    def get_headers(self, node, token=None):
        return {"Authorization": "Bearer " + (token["secret"] if token else self.devnet.nodes[node]["api_token"])}

    def send_request(self, kind, node, path, body=None, timeout_s=7, method=None, token=None, **context):
        """Return the HTTP status, or 0 without a complete response, and the decoded body."""
        connections = self.thread_state.__dict__.setdefault("connections", {})
        connection = connections.pop(node, None) or self.open_connection(node, timeout_s)
        start, code, response, retry_after = time.time(), 0, {}, None
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(method or ("GET" if body is None else "POST"), path, body and json.dumps(body), self.get_headers(node, token))
            message = connection.getresponse()
            content, retry_after = message.read(), message.getheader("Retry-After")
            is_line_stream = "/concurrent" in path and message.status < 300
            response = {"lines": [json.loads(line) for line in content.splitlines()]} if is_line_stream else json.loads(content)
            code, connections[node] = message.status, connection
        except (OSError, ValueError, http.client.HTTPException) as error:
            connection.close()
            context["error"] = type(error).__name__
        self.add_record(kind, node=node, path=path, body=body, start=start, code=code, response=response, retry_after=retry_after, token=token and token["serial"], **context)
        return code, response

    def run_command(self, *arguments, node=None, timeout_s=30):
        command = [self.get_initial_binary("lindqvist") if arguments[0] == "init" else get_binary(), *map(str, arguments)]
        if node is not None:
            command += ["--api-url", self.devnet.nodes[node]["api_url"], "--token-file", str(self.devnet.get_path(node, "api.token"))]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
            code, output = result.returncode, result.stdout + result.stderr
        except subprocess.TimeoutExpired:
            code, output = -1, "timeout"
        self.add_record("command", node=node, arguments=list(map(str, arguments)), code=code, output=output[-600:])
        return code, output

    def get_initial_binary(self, name):
        if self.options.version == "upgrade-5":
            return str(Path(os.environ["LINDQVIST_RELEASES"], "0.4.0/bin", name))
        return str(Path(os.environ["LINDQVIST_PREVIOUS_BIN"], name).resolve()) if self.options.version == "upgrade" else get_binary(name)

    def start_devnet(self, *flags):
        command = [self.get_initial_binary("lindqvist-lab"), "devnet", "--network", self.options.network, "--data-dir", self.directory, *flags]
        self.process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=self.directory.with_name("devnet.log").open("w"), env=os.environ | {"GOMAXPROCS": "2"})
        wait_until(lambda: (self.directory / "devnet.json").exists() or self.process.poll() is not None, 90)
        require((self.directory / "devnet.json").exists(), f"devnet did not start: {self.directory.with_name('devnet.log').read_text()[-1000:]}")
        self.devnet = Devnet(self.directory)

    def start_cluster(self):
        options, balances_file, faults_file = self.options, self.directory.with_name("balances.csv"), self.directory.with_name("faults.json")
        rows = [f"{format_member(member)},{account},{currency},{balance}\n" for member in range(self.member_count) for account, (currency, balance) in OPENING_BALANCES.items()]
        balances_file.write_text("member,account,currency,balance\n" + "".join(rows))
        self.partitions = self.plan_partitions()
        faults_file.write_text(json.dumps(self.partitions + self.plan_degradations()))
        flags = ["--seed", random.SystemRandom().getrandbits(40), "--nodes", self.member_count, "--secondaries", options.secondaries, "--balances", balances_file, "--protocol-version", options.genesis_version]
        flags += ["--signers", self.signer_count, "--producers", self.signer_count]
        starts_nodes = options.third_nodes or options.packets or options.volumes
        if options.timing != "default" or options.governance or starts_nodes:
            self.start_devnet(*flags)
            self.process.terminate()
            self.process.wait()
            self.add_third_nodes()
            self.prepare_machines()
            self.replace_genesis()
            self.generate_rotated_keys()
            self.configure_payment_keys()
            self.sync_volumes()
            flags = flags[:2]
        conditions_file = self.directory / "conditions.json"
        if starts_nodes:
            self.start_all_nodes(conditions_file, json.loads(faults_file.read_text()))
        else:
            self.start_devnet(*flags, "--faults", faults_file)
        wait_until(lambda: "load_start" in conditions_file.read_text(), 5)
        self.start_time = parse_time(json.loads(conditions_file.read_text())["load_start"])
        self.add_record("setup", options={name: str(value) for name, value in vars(options).items()}, member_count=self.member_count, node_count=self.node_count,
                        node_members=[self.get_member(node) for node in range(self.node_count)],
                        genesis=json.loads(Path(self.devnet.genesis_file).read_text()), balances=OPENING_BALANCES, start_time=self.start_time, partitions=self.partitions,
                        schedule=json.loads(faults_file.read_text()))

    def add_third_nodes(self):
        """List a second secondary of the first members in genesis, where the lab's emulator finds a node's index."""
        genesis = json.loads(Path(self.devnet.genesis_file).read_text())
        for member in range(self.options.third_nodes):
            template, directory = self.devnet.nodes[self.member_count + member], self.directory / f"{format_member(member)}-third"
            source = Path(template["data_dir"]).parent
            shutil.copytree(source, directory, ignore=shutil.ignore_patterns("identity.key", "consensus.key", "tokens", "node.log"))
            peer_address, api_address = allocate_address(), allocate_address()
            code, output = self.run_command("keygen", "secondary", "--member", format_member(member), "--number", 2, "--address", peer_address, "--directory", directory, "--genesis", "../genesis.json")
            require(code == 0, f"keygen secondary of member {member}: {output}")
            entry = json.loads(json.dumps(genesis["configuration"]["members"][self.member_count + member])) | {"name": f"{format_member(member)}/2", "address": peer_address}
            for purpose in "identity", "consensus":
                entry["keys"][purpose] = subprocess.run(["openssl", "pkey", "-in", directory / f"keys/{purpose}.key", "-pubout", "-outform", "DER"], capture_output=True, check=True).stdout[-32:].hex()
            genesis["configuration"]["members"].append(entry)
            addresses = iter([peer_address, api_address])
            (directory / "node.toml").write_text(re.sub("(?m)^listen_address = .*$", lambda _: f'listen_address = "{next(addresses)}"', (source / "node.toml").read_text()))
            self.devnet.nodes.append(json.loads(json.dumps(template).replace(str(source), str(directory))) | {"api_url": "http://" + api_address})
        Path(self.devnet.genesis_file).write_text(json.dumps(genesis))

    def start_all_nodes(self, conditions_file, faults):
        """Replace the command devnet, which cannot run a member's third node."""
        os.environ["GOMAXPROCS"] = "2"
        faults = [fault for fault in faults if fault["action"] == "lie" or not self.options.packets]  # The forwarder applies the partitions.
        conditions = json.loads(conditions_file.read_text()) | {"faults": sorted(faults, key=lambda fault: fault["at_seconds"])}
        conditions.pop("load_start", None)
        conditions_file.write_text(json.dumps(conditions))
        for node in range(self.node_count):
            self.devnet.start_node(node)
        require(all(self.devnet.wait_until_ready(node) for node in range(self.node_count)), "a node is not ready")
        conditions_file.with_suffix(".new").write_text(json.dumps(conditions | {"load_start": format_time(time.time())}))
        conditions_file.with_suffix(".new").rename(conditions_file)

    def replace_genesis(self):
        """Found the ledger again with a short merge depth, so that snapshots and pruning occur within a run."""
        genesis = json.loads(Path(self.devnet.genesis_file).read_text())
        for section in genesis["timing"], genesis["configuration"]["parameters"]:
            section.update({name: value for name, value in TIMINGS[self.options.timing].items() if name in section})
        genesis["timing"] |= SHORT_ARCHIVE if self.options.timing != "default" and self.options.genesis_version >= 4 else {}
        genesis["start_time"] = format_time(time.time())
        Path(self.devnet.genesis_file).write_text(json.dumps(genesis))
        for node in range(self.node_count):
            if node != self.archive_node and self.options.timing != "default":
                self.devnet.set_node_setting(node, "max_replay_entries", 1 if node % 3 != 2 else 5_000_000)
                self.devnet.set_node_setting(node, "retention", "30s" if node % 2 or "outage" in self.options.faults else "forever")
                if node % 2 and self.options.version != "upgrade":
                    config_file = self.devnet.get_path(node, "node.toml")
                    config_file.write_text(config_file.read_text().replace("[history]\n", '[history]\narchive = "share"\n'))
            shutil.rmtree(self.devnet.get_path(node, "data"))
            if node < self.member_count:
                config_file = self.devnet.get_path(node, "node.toml")
                config = config_file.read_text()
                config_file.unlink()
                code, output = self.run_command("init", "--directory", config_file.parent, "--genesis", "../genesis.json", "--balances", "../opening-balances.csv",
                                                "--api-listen-address", self.devnet.nodes[node]["api_url"].removeprefix("http://"), *["--single-volume"] * (self.options.version != "upgrade"))
                require(code == 0, f"init of node {node}: {output}")
                config_file.write_text(config)

    def generate_rotated_keys(self):
        """Each node of the three busiest members loads three further payment and memo keys, which --governance keys publishes."""
        for member in self.members_by_load[:3 * ("keys" in self.options.governance)]:
            for generation in range(3):
                code, output = self.run_command("keygen", "rotate", "--config", self.devnet.get_path(member, "node.toml"), "--output", self.devnet.get_path(member, f"keys-{generation}.json"), "payment", "memo", *["identity", "consensus"] * ("node-keys" in self.options.governance))
                require(code == 0, f"keygen rotate of member {member}: {output}")
            for node in self.list_nodes(member)[1:]:
                shutil.copytree(self.devnet.get_path(member, "keys/rotated"), self.devnet.get_path(node, "keys/rotated"), dirs_exist_ok=True, ignore=shutil.ignore_patterns("identity*", "consensus*"))

    def stop_cluster(self):
        for process in list(self.devnet.processes.values() if self.devnet else []) + [self.process] * bool(self.process):
            process.kill()
            process.wait()

    def choose_node(self):
        """The nodes of three members carry most of the load, and get most of the faults."""
        if self.is_activating:  # The vote needs 90% of the signers.
            return self.random.randrange(self.signer_count, self.node_count)
        if self.random.random() < 0.7:
            return self.random.choice(self.list_nodes(self.random.choice(self.members_by_load[:3])))
        return self.random.randrange(self.node_count)

    def plan_partitions(self):
        schedule, offset_s = [], 10
        while "partition" in self.options.faults and offset_s < self.options.duration - 25:
            side = {self.choose_node() for _ in range(self.random.choice([1, 1, 2, 3, 7]))}
            duration_s = self.random.choice([2, 4, 7, 14, 20])
            schedule += [{"at_seconds": offset_s, "action": "partition", "sides": [sorted(side), sorted(set(range(self.node_count)) - side)]},
                         {"at_seconds": offset_s + duration_s, "action": "heal"}]
            offset_s += duration_s + self.random.uniform(10, 25)
        while "isolate" in self.options.faults and offset_s < self.options.duration - 35:
            node, duration_s = self.random.choice(self.list_nodes(self.random.choice([1, 1, self.member_count - 1, 0]))), self.random.choice([10, 20, 30])
            node = self.list_nodes(len(schedule) // 2 % 2)[-1] if "retire" in self.options.governance else node
            schedule += [{"at_seconds": offset_s, "action": "partition", "sides": [[node], sorted(set(range(self.node_count)) - {node})]}, {"at_seconds": offset_s + duration_s, "action": "heal"}]
            offset_s += duration_s + self.random.uniform(5, 9)
        return schedule

    def find_isolated_member(self):
        offset_s = time.time() - self.start_time
        return next((self.get_member(split["sides"][0][0]) for split, heal in zip(self.partitions[::2], self.partitions[1::2]) if split["at_seconds"] < offset_s < heal["at_seconds"]), None)

    def find_isolated_node(self):
        offset_s = time.time() - self.start_time
        return next((split["sides"][0][0] for split, heal in zip(self.partitions[::2], self.partitions[1::2]) if split["at_seconds"] < offset_s < heal["at_seconds"]), None)

    def plan_degradations(self):
        schedule = [{"at_seconds": 5, "action": "lie", "members": [self.archive_node - 1], "behaviors": self.options.behaviors}] * ("lie" in self.options.faults)
        for offset_s in range(8, self.options.duration - 25, 18) if "degrade" in self.options.faults else []:
            degradation = self.random.choice([{"delay_ms": 400}, {"delay_ms": 900}, {"disk_operations_per_second": 8}, {"clock_offset_ms": 20_000}, {"clock_offset_ms": -20_000}, {"mbit_per_second": 2}])
            schedule += [{"at_seconds": offset_s, "action": "degrade", "members": [self.choose_node()], "degradation": degradation}, {"at_seconds": offset_s + 14, "action": "recover"}]
        return schedule

    def stop_node(self, node, signal_number=signal.SIGKILL):
        self.add_record("fault", node=node, action=signal.Signals(signal_number).name)
        self.devnet.stop_node(node, signal_number)

    def start_node(self, node):
        self.add_record("fault", node=node, action="start")
        self.devnet.start_node(node)

    def restart_crashed_nodes(self):
        for node in set(range(self.node_count)) - self.busy_nodes:
            if not self.devnet.is_running(node):
                self.add_record("crash", node=node, log=Path(self.devnet.nodes[node]["log_file"]).read_text(errors="replace")[-1500:])
                self.start_node(node)

    def inject_fault(self, action, node, duration_s):
        data_directory, image, backup = (self.devnet.get_path(node, name) for name in ("data", "image", "backup.tar"))
        if action == "pause":
            self.add_record("fault", node=node, action="SIGSTOP")
            self.devnet.signal_node(node, signal.SIGSTOP)
            time.sleep(duration_s)
            self.add_record("fault", node=node, action="SIGCONT")
            self.devnet.signal_node(node, signal.SIGCONT)
        elif action in ("kill", "terminate"):
            self.stop_node(node, signal.SIGKILL if action == "kill" else signal.SIGTERM)
            time.sleep(duration_s)
            self.start_node(node)
        elif node != self.archive_node and not self.is_outdated(node) and self.disk_fault_lock.acquire(blocking=False):  # One signer recovers its votes at a time.
            try:
                if action == "rollback":
                    self.stop_node(node)
                    shutil.copytree(data_directory, image)
                    self.start_node(node)
                elif action == "restore" and self.run_command("backup", "--output", backup, node=node)[0] != 0:
                    return
                time.sleep(3 + duration_s if action in ("rollback", "restore") else 0)
                self.stop_node(node)
                self.add_record("fault", node=node, action="disk-loss", cause=action)
                if action != "state-loss":
                    self.add_record("fault", node=node, action="outbox-loss")
                for name in {"state-loss": ("blocks", "state"), "outbox-loss": ("outbox",)}.get(action, ("",)):
                    shutil.rmtree(data_directory / name)
                if action == "machine-loss" and len(self.list_nodes(self.get_member(node))) > 1:
                    self.add_record("fault", node=node, action="tokens-loss")
                    shutil.rmtree(self.devnet.get_path(node, "tokens"))
                if action == "rollback":
                    image.rename(data_directory)
                elif action == "restore":
                    self.run_command("restore", "--config", self.devnet.get_path(node, "node.toml"), backup)
                    backup.unlink()
                if action != "restore":
                    self.sync_volumes([node])
                self.start_node(node)
                wait_until(lambda: self.has_recovered(node), 30)
            finally:
                self.disk_fault_lock.release()

    def list_outdated_binaries(self):
        """Disk faults wait for the end of a rolling upgrade, because the commands of this release write the later disk format."""
        return {node["command"][0] for node in self.devnet.nodes} - {get_binary("lindqvist-lab"), get_binary()}

    def is_outdated(self, node):
        return self.devnet.nodes[node]["command"][0] in self.list_outdated_binaries() if self.options.mixed_duration else bool(self.list_outdated_binaries())

    def upgrade_node(self, node):
        wait_until(lambda: node not in self.busy_nodes, 120)
        self.busy_nodes.add(node)
        self.stop_node(node, signal.SIGTERM)
        self.devnet.nodes[node]["command"][0] = get_binary(Path(self.devnet.nodes[node]["command"][0]).name)
        self.add_record("fault", node=node, action="upgrade")
        self.start_node(node)
        wait_until(lambda: self.has_recovered(node), 10)
        self.busy_nodes.discard(node)

    def has_recovered(self, node):
        status = self.devnet.get_status(node)
        return status.get("state") == "ready" and status["finality"].get("signer_state") not in ("querying", "recovering")

    def run_fault(self, action, node, duration_s):
        try:
            self.inject_fault(action, node, duration_s)
        finally:
            self.busy_nodes.discard(node)

    def run_faults(self):
        actions, threads = [action for action in self.options.faults if action not in ("partition", "isolate", "degrade", "lie")], []
        time.sleep(6)
        while time.time() < self.start_time + self.options.duration - 15:
            self.restart_crashed_nodes()
            action = self.random.choice(actions or [None])
            nodes = range(self.node_count) if action == "power-loss" and not self.is_activating and self.random.random() < 0.4 else [self.choose_node()] * bool(action)
            duration_s = self.random.choice([0.1, 1, 3, 6, 18] if len(nodes) == 1 else [0.1, 3])
            if action == "stall" and self.random.random() < 0.4:
                nodes, duration_s = range(self.archive_node - (self.signer_count + 2) // 3, self.archive_node), self.random.choice([8, 16, 35])
            if action == "outage" and time.time() > self.outage_end - 30 and time.time() < self.start_time + self.options.duration - 110:
                duration_s, self.outage_end = 90, time.time() + 90
            if action in ("blackout", "long-stall"):  # Once, and beyond the duplicate window of double-window.
                if self.outage_end or time.time() < self.start_time + 35:
                    continue
                action, nodes, duration_s, self.outage_end = "kill", range(self.node_count) if action == "blackout" else range(1, 2 + self.signer_count // 3), 66, time.time() + 66
            for node in set(nodes) - self.busy_nodes:
                self.busy_nodes.add(node)
                threads.append(threading.Thread(target=self.run_fault, args=({"power-loss": "kill", "stall": "pause", "outage": "kill"}.get(action, action), node, duration_s), daemon=True))
                threads[-1].start()
            time.sleep(self.random.uniform(0.4, 1.6) * self.options.fault_interval)
        for thread in threads:
            thread.join()
        time.sleep(max(0, self.start_time + self.options.duration - time.time()))
        self.restart_crashed_nodes()
