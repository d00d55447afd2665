"""Every epoch keeps a whole configuration in memory, so the updates of 400 members take an idle node beyond 2 GiB.

Each member registers two secondary nodes and changes its address twice, which are its 4 permitted updates. Only the 4 signers run.
The default run ends after 150 epochs and projects the growth to all 1,584 updates. --full continues until a node exceeds
the limit, which takes about 20 minutes, 9 GiB of memory and 6 GB of disk. --control sends transfers instead of updates.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import *  # noqa: E402,F403

import random
from concurrent.futures import ThreadPoolExecutor

MEMBER_COUNT, SIGNER_COUNT, LIMIT_MIB = 400, 4, 2048
UPDATE_COUNT = 4 * (MEMBER_COUNT - SIGNER_COUNT)
RUN_COUNT = UPDATE_COUNT if "--full" in sys.argv else 150
HOST = "127.%d.%d.%d" % tuple(random.SystemRandom().randrange(2, 255) for _ in range(3))


def run_program(*arguments):
    result = subprocess.run([get_binary(), *map(str, arguments)], cwd=root, capture_output=True, text=True, timeout=120)
    require(result.returncode == 0, f"{arguments}: {result.stderr}")


def generate_member(index):
    has_roles = str(index < SIGNER_COUNT).lower()
    run_program("keygen", "--directory", format_member(index), "--member", format_member(index), "--region", f"region-{index % 5}",
                "--address", f"{HOST}:{10000 + index}", f"--signer={has_roles}", f"--producer={has_roles}")


def read_peak_mib():
    return max(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) for node in devnet.nodes) >> 10


def send_update(number):
    round_number, member_offset = divmod(number, MEMBER_COUNT - SIGNER_COUNT)
    member, address = format_member(SIGNER_COUNT + member_offset), f"{HOST}:{11000 + number}"
    flags = ["--address", address]
    if round_number < 2:
        directory = root / f"{member}-secondary-{round_number + 1}"
        run_program("keygen", "secondary", "--directory", directory, "--genesis", root / "genesis.json", "--member", member, "--address", address, "--number", round_number + 1)
        flags = ["--keys", directory / "secondary.json"]
    result = devnet.run_command(number % SIGNER_COUNT, "governance", "update", "--key", root / member / "keys/administration.key", *flags)
    require(result.returncode == 0, f"update {number}: {result.stderr}")


os.environ.setdefault("GOMAXPROCS", "2")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
root = Path(tempfile.mkdtemp(prefix="epochs-"))
(root / "devnet.json").write_text(json.dumps({"genesis_file": str(root / "genesis.json"), "nodes": []}))
devnet = Devnet(root)
try:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(generate_member, range(MEMBER_COUNT)))
    (root / "agreed.csv").write_text("member,account,currency,balance\nmember-000,usd,USD,1000000.00\nmember-001,usd,USD,0\n")
    run_program("genesis", "--name", "test", "--start-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), "--currency", "USD",
                "--balances", "agreed.csv", *root.glob("*/*.descriptor.json"))
    for index in range(SIGNER_COUNT):
        directory = root / format_member(index)
        for name in ("genesis.json", "opening-balances.csv"):
            shutil.copy(root / name, directory)
        run_program("init", "--directory", directory, "--api-listen-address", f"{HOST}:{9000 + index}")
        devnet.nodes.append({"api_url": f"http://{HOST}:{9000 + index}", "api_token": (directory / "api.token").read_text().strip(), "data_dir": str(directory / "data"),
                             "log_file": str(directory / "node.log"), "command": [get_binary(), "node", "--config", str(directory / "node.toml")]})
        devnet.start_node(index)
    require(all(devnet.wait_until_ready(index) for index in range(SIGNER_COUNT)), "a signer is not ready")
    initial_mib = read_peak_mib()
    for count in range(1, RUN_COUNT + 1):
        if IS_CONTROL:
            require(devnet.submit_transfer(0, create_transfer(1))[1].get("status") == "final", "a transfer is not final")
        else:
            send_update(count - 1)
        if count % 100 == 0:
            print(f"{count} actions: {read_peak_mib()} MiB", flush=True)
        if read_peak_mib() > LIMIT_MIB:
            break
    peak_mib = read_peak_mib()
    # The short run allows the epochs half of the limit, since a node under load needs the rest (docs/storage.md: 1.2 GiB).
    projected_mib = initial_mib + (peak_mib - initial_mib) * UPDATE_COUNT // count
    has_bug = peak_mib > LIMIT_MIB if "--full" in sys.argv else projected_mib > LIMIT_MIB // 2
    report_result(has_bug, f"{count} actions took an idle node from {initial_mib} to {peak_mib} MiB resident, which projects to {projected_mib} MiB for {UPDATE_COUNT}")
finally:
    for process in devnet.processes.values():
        process.kill()
        process.wait()
    shutil.rmtree(root, ignore_errors=True)
