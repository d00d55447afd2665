"""Nobody can invalidate a proposal by registering one of its values.

In protocol version 1, the others propose --replace-keys for a member. Its old administration key then registers the proposed memo key through a node of release 0.1.0.
All other nodes run this build. With --control that node does too.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, run_program, upgrade_node
from devnet import IS_CONTROL, format_member, report_result, require, wait_until

TARGET = 3


def get_governance(devnet, index):
    return devnet.send_request(index, "/v1/governance")[1]


def submit_action(devnet, index, *arguments):
    """Run a governance command with the program of the node's release, and wait until the other members' nodes have committed it."""
    result = devnet.run_command(index, "governance", *arguments, "--key", devnet.get_path(index, "keys/administration.key"), is_released=index == TARGET and not IS_CONTROL)
    slot = devnet.get_status(index)["checkpoint"]["slot"]
    require(wait_until(lambda: all(devnet.get_status(other).get("checkpoint", {}).get("slot", 0) >= slot for other in range(TARGET)), 30), f"a node is behind slot {slot}")
    return result


with found_ledger(4, 4, {}, is_released=True) as devnet:
    for index in range(4 if IS_CONTROL else TARGET):
        upgrade_node(devnet, index)
    require(wait_until(lambda: all(devnet.get_status(index).get("finality", {}).get("reachable_signer_count") == 4 for index in range(TARGET)), 30), "a signer is unreachable")
    member, keys_file, update_file = format_member(TARGET), devnet.directory / "new-keys.json", devnet.directory / "update.json"
    run_program(devnet.directory, "keygen", "rotate", "--config", devnet.get_path(TARGET, "node.toml"), "--output", keys_file,
                "--administration-key", devnet.directory / "new-administration.key", "identity", "consensus", "payment", "memo")
    result = submit_action(devnet, 0, "propose", "--replace-keys", f"{member}={keys_file}")
    require(result.returncode == 0, f"the proposal failed: {result.stderr}")
    require(wait_until(lambda: get_governance(devnet, TARGET).get("proposals"), 30), f"node {TARGET} lacks the proposal")
    proposal = get_governance(devnet, 0)["proposals"][0]
    proposed_keys = proposal["change"]["updates"][0]
    update_file.write_text(json.dumps({"memo_key": proposed_keys["memo_key"]}))
    update = submit_action(devnet, TARGET, "update", "--force", "--keys", update_file)
    votes = [submit_action(devnet, index, "vote", proposal["hash"]) for index in (1, 2)]
    is_replaced = get_governance(devnet, 0)["configuration"]["members"][TARGET]["keys"]["administration"] == proposed_keys["administration_key"]
    require(is_replaced or update.returncode == 0, f"both the update and the votes failed: {update.stderr} {[vote.stderr for vote in votes]}")
    report_result(not is_replaced, f"the update exited with {update.returncode} {update.stderr.strip()[:200]}; the votes of all other members gave "
                  f"{[(vote.returncode, vote.stderr.strip()[:250]) for vote in votes]}; the administration key of {member} is {'replaced' if is_replaced else 'still the old one'}")
