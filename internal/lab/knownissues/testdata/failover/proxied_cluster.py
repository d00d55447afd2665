"""Founds a ledger of unchanged `lindqvist node` processes, each behind a TCP proxy that can delay or block each direction of each link."""

import asyncio
import random
import socket
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import *  # noqa: E402,F403

FIRST_PORT, LAST_PORT = map(int, os.environ.get("PORTS", "13000-14999").split("-"))
ALLOCATED_PORTS = set()


def allocate_address():
    while True:
        port = random.randint(FIRST_PORT, LAST_PORT)
        with socket.socket() as listener, suppress(OSError):
            listener.bind(("127.0.0.1", port))
            if port not in ALLOCATED_PORTS:
                ALLOCATED_PORTS.add(port)
                return f"127.0.0.1:{port}"


def run_program(*arguments, directory=None):
    result = subprocess.run([get_binary(), *map(str, arguments)], cwd=directory, capture_output=True, text=True, timeout=120)
    require(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")


def format_time(unix_s):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(unix_s)) + f".{int(unix_s % 1 * 1000):03d}Z"


class ProxiedCluster(Devnet):
    """link_delays_s and blocked_links are keyed by (sender index, recipient index). A blocked link buffers its data, as TCP does."""

    def __init__(self, directory):
        (directory / "devnet.json").write_text(json.dumps({"genesis_file": str(directory / "genesis.json"), "nodes": []}))
        super().__init__(directory)
        self.link_delays_s, self.blocked_links, self.connection_tasks = {}, set(), set()
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def find_dialer(self, source_port, proxy_port):
        """Return the index of the node that owns the socket with source_port, or None."""
        match = re.search(rf":{source_port:04X} \w+:{proxy_port:04X} 01(?:\s+\S+){{5}}\s+(\d+)", Path("/proc/net/tcp").read_text())
        for index, node in enumerate(self.nodes) if match else []:
            with suppress(OSError):
                for descriptor in os.listdir(f"/proc/{node['pid']}/fd"):
                    with suppress(OSError):
                        if os.readlink(f"/proc/{node['pid']}/fd/{descriptor}") == f"socket:[{match[1]}]":
                            return index
        return None

    async def forward_stream(self, reader, writer, link):
        queue = asyncio.Queue(20000)

        async def read_chunks():
            with suppress(OSError):
                while chunk := await reader.read(1 << 18):
                    await queue.put((time.monotonic() + self.link_delays_s.get(link, 0), chunk))
            await queue.put((0, b""))

        read_task = asyncio.create_task(read_chunks())
        while True:
            due_time, chunk = await queue.get()
            if due_time > time.monotonic():
                await asyncio.sleep(due_time - time.monotonic())
            while link in self.blocked_links:
                await asyncio.sleep(0.05)
            if not chunk or writer.is_closing():
                break
            writer.write(chunk)
        read_task.cancel()
        writer.close()

    def start_proxy(self, index, public_address, listen_address):
        host, port = public_address.split(":")

        async def handle_connection(client_reader, client_writer):
            self.connection_tasks.add(asyncio.current_task())
            dialer = self.find_dialer(client_writer.get_extra_info("peername")[1], int(port))
            with suppress(OSError):
                if dialer is not None and not {(dialer, index), (index, dialer)} & self.blocked_links:
                    node_reader, node_writer = await asyncio.open_connection(*listen_address.split(":"))
                    await asyncio.gather(self.forward_stream(client_reader, node_writer, (dialer, index)), self.forward_stream(node_reader, client_writer, (index, dialer)))
            client_writer.close()
            self.connection_tasks.discard(asyncio.current_task())

        asyncio.run_coroutine_threadsafe(asyncio.start_server(handle_connection, host, port), self.loop).result()

    def add_node(self, directory, member, public_address, *init_flags):
        api_address, listen_address, index = allocate_address(), allocate_address(), len(self.nodes)
        run_program("init", "--api-listen-address", api_address, "--peer-listen-address", listen_address, *init_flags, directory=directory)
        self.nodes.append({"member": member, "pid": 0, "api_url": f"http://{api_address}", "api_token": (directory / "api.token").read_text().strip(),
                           "data_dir": str(directory / "data"), "log_file": str(directory / "node.log"), "command": [get_binary(), "node", "--config", str(directory / "node.toml")]})
        self.start_proxy(index, public_address, listen_address)
        return index

    def copy_genesis(self, directory):
        directory.mkdir(exist_ok=True)
        for name in ("genesis.json", "opening-balances.csv"):
            shutil.copy(self.directory / name, directory)

    def add_secondary(self, number):
        """Register and start a secondary node of member-000 as in docs/operations.md. Return its index."""
        directory, public_address = self.directory / f"secondary-{number}", allocate_address()
        self.copy_genesis(directory)
        run_program("keygen", "secondary", "--member", "member-000", "--address", public_address, "--number", number, directory=directory)
        for name in ("api.token", "keys/payment.key", "keys/memo.key"):
            shutil.copy(self.get_path(0, name), directory / name)
        result = self.run_command(0, "governance", "update", "--key", self.get_path(0, "keys/administration.key"), "--keys", directory / "secondary.json")
        require(result.returncode == 0, f"governance update failed: {result.stderr}")
        require(self.run_command(0, "governance", "export-epochs", directory / "epochs.json").returncode == 0, "export-epochs failed")
        index = self.add_node(directory, "member-000", public_address, "--epochs", "epochs.json")
        self.start_node(index)
        require(self.wait_until_ready(index), f"secondary {number} is not ready")
        return index

    def list_links(self, index):
        return {link for other in range(len(self.nodes)) if other != index for link in ((index, other), (other, index))}

    def get_transfer(self, index, transfer_id, query="", timeout_s=10):
        return self.send_request(index, f"/v1/transfers/member-000/{transfer_id}{query}", timeout_s=timeout_s)


@contextmanager
def start_cluster(member_count=4, secondary_count=1, timing=None, signer_count=None):
    """Each member has the accounts usd with 1,000,000.00 and empty with 0.01. The secondary nodes of member-000 have the last indexes."""
    root = Path(tempfile.mkdtemp(prefix="cluster-"))
    os.environ.setdefault("GOMAXPROCS", "2")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster, addresses = ProxiedCluster(root), {format_member(index): allocate_address() for index in range(member_count)}
    try:
        for index, (member, address) in enumerate(addresses.items()):
            roles = [] if index < (signer_count or member_count) else ["--signer=false", "--producer=false"]
            run_program("keygen", "--directory", root / member, "--member", member, "--region", f"region-{index % 5}", "--address", address, *roles)
        (root / "agreed.csv").write_text("member,account,currency,balance\n" + "".join(f"{member},usd,USD,1000000.00\n{member},empty,USD,0.01\n" for member in addresses))
        run_program("genesis", "--name", "cooperative", "--start-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), "--currency", "USD", "--balances", "agreed.csv",
                    *sorted(root.glob("*/*.descriptor.json")), directory=root)
        if timing:
            genesis = json.loads((root / "genesis.json").read_text())
            genesis["timing"].update(timing)
            parameters = genesis["configuration"]["parameters"]
            parameters["default_lifetime_ms"] = min(parameters["default_lifetime_ms"], genesis["timing"]["max_lifetime_ms"] // 2)
            (root / "genesis.json").write_text(json.dumps(genesis, indent=2))
        for member, address in addresses.items():
            cluster.copy_genesis(root / member)
            cluster.start_node(cluster.add_node(root / member, member, address))
        for index in range(member_count):
            require(cluster.wait_until_ready(index), f"node {index} is not ready")
        for number in range(1, secondary_count + 1):
            cluster.add_secondary(number)
        yield cluster
    finally:
        for process in cluster.processes.values():
            process.kill()
            process.wait()
        if os.environ.get("KEEP_DEVNET"):
            print(f"kept {root}", file=sys.stderr)
        else:
            shutil.rmtree(root, ignore_errors=True)
