"""A replaying node never asks the one signer that has its blocks, if that signer did not sign an old epoch's end. --control keeps that signer running."""

import re

from operator_support import *

HOLDER, RETURNING, MEMBER_COUNT, TIMEOUT_S = 0, 3, 9, int(os.environ.get("TIMEOUT_S", 45))
PRUNING = [index for index in range(MEMBER_COUNT) if index not in (HOLDER, RETURNING)]
PARAMETERS = {"merge_depth_ms": 5000, "epoch_grace_ms": 2000, "max_lifetime_ms": 30000, "default_lifetime_ms": 30000, "duplicate_window_ms": 64000, "archive_segment_entries": 256}


def set_history_settings(devnet, index, **values):
    path = devnet.get_path(index, "node.toml")
    text = path.read_text()
    for key, value in values.items():
        text = re.sub(f"(?m)^{key} = .*\n", "", text).replace("\n[history]\n", f"\n[history]\n{key} = {json.dumps(value)}\n")
    path.write_text(text)


def start_ledger(workspace, member_count, settings=None, binary=None, parameters=PARAMETERS, signer_count=4):
    devnet = found_ledger(workspace, "ledger", member_count, signer_count, parameters, binary, is_started=False)
    for index in range(member_count):
        set_history_settings(devnet, index, **(settings or {}).get(index, {}))
        devnet.start_node(index)
    wait_until_all_ready(devnet)
    return devnet


def create_memo_transfer(creditor):
    transfer = create_transfer(creditor, "0.01", id=create_dated_id())
    return {**transfer, "memo": "memo " + transfer["id"]}


def pay_transfers(devnet, debtor, creditor, count):
    transfers, responses = [create_memo_transfer(creditor) for _ in range(count)], []
    def is_paid():
        responses.append(devnet.send_request(debtor, "/v1/transfers/bulk?wait=final&timeout=10s", {"transfers": transfers})[1])
        return all(result.get("status") == "final" for result in responses[-1].get("results", [{}]))
    require(wait_until(is_paid, 40), f"the transfers of node {debtor} are not final: {str(responses[-1])[:400]}")
    return responses[-1]["results"]


def get_history(devnet, index):
    return devnet.get_status(index).get("history", {})


with create_workspace() as workspace:
    devnet = start_ledger(workspace, MEMBER_COUNT, {index: {"retention": "15s"} for index in PRUNING})
    for currency in ("SEK", "NOK"):
        time.sleep(18)  # An epoch of over 15 s is fetched only through history requests.
        pay_transfers(devnet, 1, RETURNING, 5)
        result = run_governance(devnet, HOLDER, "propose", "--currency", currency)
        require(result.returncode == 0, result.stderr)
        if not IS_CONTROL:
            devnet.stop_node(HOLDER, signal.SIGTERM)
        for index in range(1, 7):
            require((vote := run_governance(devnet, index, "vote", json.loads(result.stdout)["hash"])).returncode == 0, vote.stderr)
        if not IS_CONTROL:
            devnet.start_node(HOLDER)
        wait_until_all_ready(devnet, [HOLDER])
    position = pay_transfers(devnet, 1, RETURNING, 5)[-1]["position"]
    require(wait_until(lambda: all(get_history(devnet, index)["first_position"] > position for index in PRUNING), 60), "the others have not pruned")
    require(get_history(devnet, HOLDER)["first_position"] == 0, "the holder lacks history")
    devnet.wipe_disk(RETURNING)
    devnet.start_node(RETURNING)
    start_time = time.time()
    is_ready = devnet.wait_until_ready(RETURNING, TIMEOUT_S)
    status = devnet.get_status(RETURNING)
    report_result(not is_ready, f"{status['state']} after {time.time() - start_time:.0f} s, in epoch {status['checkpoint']['epoch']}; {status.get('reason', '')[:100]}; {status['history']}")
