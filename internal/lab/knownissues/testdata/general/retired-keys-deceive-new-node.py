"""A new node holds the ledger that the other members hold.

The four signers replace their consensus keys, and a payment becomes final. Copies of them from before that then run at their addresses, as the holders of
the retired keys could, and finalize another payment. member-004 starts empty. With --control it has a recent epochs_file.
"""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger
from devnet import IS_CONTROL, create_transfer, report_result, require, wait_until
from support import get_transfer, restart_node, run_offline

NODE, SIGNERS = 4, range(4)


def stop_signers(devnet):
    for index in SIGNERS:
        devnet.stop_node(index, signal.SIGTERM)


def start_signers(devnet):
    for index in SIGNERS:
        devnet.start_node(index)
    require(all(map(devnet.wait_until_ready, SIGNERS)), "a signer is not ready")


with found_ledger(5) as devnet:
    devnet.wipe_disk(NODE)
    stop_signers(devnet)
    directories = [devnet.get_path(index, "node.toml").parent for index in SIGNERS]
    for directory in directories:
        shutil.copytree(directory, directory.with_suffix(".retired"))
    start_signers(devnet)
    for index, directory in enumerate(directories):
        rotation = run_offline("keygen", "rotate", "--config", directory / "node.toml", "--output", directory / "new-keys.json", "consensus")
        require(rotation.returncode == 0, f"the rotation failed: {rotation.stderr}")
        restart_node(devnet, index)
        update = devnet.run_command(index, "governance", "update", "--key", directory / "keys/administration.key", "--keys", directory / "new-keys.json")
        require(update.returncode == 0, f"the update failed: {update.stderr}")
    require(devnet.submit_transfer(0, create_transfer(1))[1].get("status") == "final", "the payment is not final")
    if IS_CONTROL:
        epochs_file, config_file = devnet.get_path(NODE, "epochs.json"), devnet.get_path(NODE, "node.toml")
        require(devnet.run_command(0, "governance", "export-epochs", epochs_file).returncode == 0, "the export of the epochs failed")
        lines = [line for line in config_file.read_text().splitlines() if not line.startswith("epochs_file")]
        config_file.write_text("\n".join([f'epochs_file = "{epochs_file}"', *lines]))
    stop_signers(devnet)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".retired").rename(directory)
    start_signers(devnet)
    forged = create_transfer(NODE, "1000.00")
    require(devnet.submit_transfer(0, forged)[1].get("status") == "final", "the retired keys finalized nothing")
    devnet.start_node(NODE)
    is_final = wait_until(lambda: get_transfer(devnet, NODE, forged)[1].get("status") == "final", 15)
    report_result(is_final, f"the new node is {devnet.get_status(NODE).get('state')}, and a credit that only retired keys have signed is {get_transfer(devnet, NODE, forged)[1].get('status')}")
