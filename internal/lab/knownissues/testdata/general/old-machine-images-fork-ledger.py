"""A signer with an old vote log recovers before it votes, so a final transfer stays final.

member-003 is down. member-000 and member-001 return to block-level images of their data and tokens directories, while member-002, which holds their later
votes, is down. Such an image keeps each file's creation time, so the script overwrites the watermark in place. With --control their directory votes/ is deleted after the rollback, as `lindqvist restore` would leave it.
"""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet, wait_until

ROLLED_BACK, WITNESS, STALE = (0, 1), 2, 3
with start_devnet(4) as devnet:
    devnet.stop_node(STALE)
    require(wait_until(lambda: all(devnet.get_path(index, "tokens/votes.watermark").exists() for index in ROLLED_BACK), 30), "a signer has no watermark")
    for index in ROLLED_BACK:
        devnet.signal_node(index, signal.SIGSTOP)
    for index in ROLLED_BACK:
        shutil.copytree(devnet.nodes[index]["data_dir"], devnet.get_path(index, "image"))
        shutil.copytree(devnet.get_path(index, "tokens"), devnet.get_path(index, "tokens-image"))
    for index in ROLLED_BACK:
        devnet.signal_node(index, signal.SIGCONT)
    first = devnet.submit_transfer(WITNESS, create_transfer(0, "1000000.00"))[1]
    require(first.get("status") == "final", f"the first transfer is {first}")
    devnet.stop_node(WITNESS)
    for index in ROLLED_BACK:
        devnet.wipe_disk(index)
    for index in ROLLED_BACK:
        devnet.get_path(index, "image").rename(devnet.nodes[index]["data_dir"])
        shutil.copytree(devnet.get_path(index, "tokens-image"), devnet.get_path(index, "tokens"), dirs_exist_ok=True)
        if IS_CONTROL:
            shutil.rmtree(Path(devnet.nodes[index]["data_dir"], "votes"))
    for index in (*ROLLED_BACK, STALE):
        devnet.start_node(index)
    second = devnet.submit_transfer(STALE, create_transfer(1), 10)[1] if devnet.wait_until_ready(STALE, 20) else {}
    devnet.start_node(WITNESS)
    has_stopped = wait_until(lambda: not devnet.is_running(WITNESS), 10)
    witness_status = devnet.get_status(WITNESS)
    report_result(second.get("status") == "final" and second["position"] == first["position"],
                  f"the first transfer was final at position {first['position']}; after the rollback another is {second.get('status')} at position {second.get('position')}; member-002 then "
                  + ("exits: " + Path(devnet.nodes[WITNESS]["log_file"]).read_text().splitlines()[-1][:300] if has_stopped else f"is {witness_status.get('state')}: {witness_status.get('reason')} {witness_status.get('evidence')}"))
