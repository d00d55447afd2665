"""Import paths for the support modules of bugs/, TLS for the APIs of a devnet, and an emulated link to them inside a private network namespace."""

import fcntl
import heapq
import multiprocessing
import os
import select
import signal
import ssl
import struct
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

BUGS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.dont_write_bytecode = True
sys.path[:0] = [str(BUGS_DIRECTORY / name) for name in ("lib", "v4-client", "v4-operator")]
import devnet as devnet_module  # noqa: E402
from devnet import require  # noqa: E402

LOCAL_ADDRESS, REMOTE_ADDRESS = "10.9.0.1", "10.9.0.2"
TUNSETIFF, IFF_TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001

os.environ.setdefault("LINDQVIST_SOURCE", os.getcwd())


def enter_network_namespace():
    """Execute the script again in a network namespace of its own."""
    if not os.environ.get("IS_IN_NETWORK_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IS_IN_NETWORK_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def enable_tls(devnet, indexes, key_options=("ec", "-pkeyopt", "ec_paramgen_curve:P-256")):
    """Restart the nodes at indexes with a certificate that Go programs started afterwards trust."""
    certificate, key = devnet.directory / "api.crt", devnet.directory / "api.key"
    hosts = {REMOTE_ADDRESS} | {urlsplit(devnet.nodes[index]["api_url"]).hostname for index in indexes}
    subprocess.run(["openssl", "req", "-x509", "-newkey", *key_options, "-nodes", "-days", "365", "-subj", "/CN=api",
                    "-addext", "subjectAltName=" + ",".join("IP:" + host for host in hosts), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(certificate)
    devnet_module.OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=certificate)))
    for index in indexes:
        devnet.stop_node(index, signal.SIGTERM)
        devnet.set_node_setting(index, "tls_certificate_file", str(certificate))
        devnet.set_node_setting(index, "tls_key_file", str(key))
        if os.environ.get("IS_IN_NETWORK_NAMESPACE"):  # The API also listens on LOCAL_ADDRESS.
            url, config_file = urlsplit(devnet.nodes[index]["api_url"]), devnet.get_path(index, "node.toml")
            config_file.write_text(config_file.read_text().replace(f'"{url.netloc}"', f'"0.0.0.0:{url.port}"'))
        devnet.nodes[index]["api_url"] = devnet.nodes[index]["api_url"].replace("http:", "https:")
        devnet.start_node(index)
        require(devnet.wait_until_ready(index), f"node {index} is not ready with TLS")


def start_link(mbit_per_second, delay_ms, queue_ms):
    """Deliver the packets for REMOTE_ADDRESS to LOCAL_ADDRESS, as a router with that rate, one-way delay and queue in each direction would."""
    require(os.environ.get("IS_IN_NETWORK_NAMESPACE"), "start_link needs enter_network_namespace")
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"link0", IFF_TUN_WITHOUT_PACKET_INFO))
    for command in f"address add {LOCAL_ADDRESS}/32 dev link0", "link set link0 up", f"route add {REMOTE_ADDRESS} dev link0 congctl {os.environ.get('CONGESTION_CONTROL', 'cubic')}":
        subprocess.run(["ip", *command.split()], check=True)
    multiprocessing.Process(target=forward_packets, args=(device, mbit_per_second, delay_ms / 1000, queue_ms / 1000), daemon=True).start()


def forward_packets(device, mbit_per_second, delay_s, queue_s):
    """Exchanging the two addresses keeps the checksums valid. The order of the ports selects the direction, since API ports are below ephemeral ones."""
    packets, idle_times = [], {False: 0, True: 0}
    while True:
        if select.select([device], [], [], max(0, packets[0][0] - time.monotonic()) if packets else None)[0]:
            packet, now = os.read(device, 2048), time.monotonic()
            direction = packet[20:22] < packet[22:24]
            if packet[0] == 0x45 and idle_times[direction] - now < queue_s:
                idle_times[direction] = max(now, idle_times[direction]) + len(packet) * 8e-6 / mbit_per_second
                heapq.heappush(packets, (idle_times[direction] + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(packets)[1])
