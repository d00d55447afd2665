"""A change is enacted once more than two thirds of the active members have voted for it.

In protocol version 1, a member whose node runs release 0.1.0 opens the proposal for its own suspension, withdraws it before the deciding vote, and opens it again.
All other nodes run this build. With --control that member's node does too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, upgrade_node
from devnet import IS_CONTROL, format_member, report_result, require, wait_until

MEMBER_COUNT, TARGET = 7, 6


def get_governance(devnet, index):
    return devnet.send_request(index, "/v1/governance")[1]


def submit_action(devnet, index, *arguments):
    """Run a governance command with the program of the node's release, and wait until every node has committed it."""
    result = devnet.run_command(index, "governance", *arguments, "--key", devnet.get_path(index, "keys/administration.key"), is_released=index == TARGET and not IS_CONTROL)
    slot = devnet.get_status(index)["checkpoint"]["slot"]
    require(wait_until(lambda: all(devnet.get_status(other).get("checkpoint", {}).get("slot", 0) >= slot for other in range(MEMBER_COUNT)), 30), f"a node is behind slot {slot}")
    return result


with found_ledger(MEMBER_COUNT, MEMBER_COUNT, {}, is_released=True) as devnet:
    for index in range(MEMBER_COUNT if IS_CONTROL else TARGET):
        upgrade_node(devnet, index)
    require(wait_until(lambda: all(devnet.get_status(index).get("finality", {}).get("reachable_signer_count") == MEMBER_COUNT for index in range(TARGET)), 30), "a signer is unreachable")
    proposal_arguments = ("propose", "--suspend", format_member(TARGET))
    result = submit_action(devnet, TARGET, *proposal_arguments)
    require(result.returncode == 0, f"the target's proposal failed: {result.stderr}")
    proposal_hash, vote_count, withdrawal = get_governance(devnet, 0)["proposals"][0]["hash"], 0, None
    for index in range(TARGET):
        proposal = next(iter(get_governance(devnet, 0)["proposals"] or []), None)
        if proposal is None:
            break
        if proposal["vote_count"] + 1 == proposal["required_vote_count"]:
            withdrawal = submit_action(devnet, TARGET, "withdraw", proposal_hash)
            if withdrawal.returncode == 0:
                submit_action(devnet, TARGET, *proposal_arguments)
                require(get_governance(devnet, 0)["proposals"], "the target did not open the proposal again")
        result = submit_action(devnet, index, "vote", proposal_hash)
        require(result.returncode == 0, f"the vote of node {index} failed: {result.stderr}")
        vote_count += 1
    require(withdrawal, "the proposal was never one vote from its decision")
    state = get_governance(devnet, 0)["configuration"]["members"][TARGET].get("state", "active")
    report_result(state == "active", f"the withdrawal exited with {withdrawal.returncode} {withdrawal.stderr.strip()[:200]}; "
                  f"{vote_count} other members of {MEMBER_COUNT} sent final votes for the suspension, and {format_member(TARGET)} is {state}")
