"""Nodes accept no votes that stop the ledger.

In protocol version 2, two of 8 signers vote for two proposals and then go down. The command of release 0.2.0 (LINDQVIST_PREVIOUS_BIN) opens them.
Each proposal removes another running signer, which leaves a quorum, and lacks 4 votes.
The running members send those votes at the same time, with 300 ms between regions. With --control the second proposal's votes follow the first one's enactment.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, format_member, report_result, require, start_devnet, wait_until
from support import require_governance, run_governance

PROPOSALS = (("member-004", 6, (0, 1, 2, 5)), ("member-005", 7, (0, 1, 3, 4)))  # The removed signer, the proposer and the last voters.
FAILED_SIGNERS = (6, 7)
os.environ["LINDQVIST_RELEASED_BIN"] = os.environ["LINDQVIST_PREVIOUS_BIN"]
with start_devnet(8, "--protocol-version", 2, "--network", "harsh", "--seed", time.time_ns() % 10**9, is_lab=True) as devnet, ThreadPoolExecutor(8) as executor:
    def wait_for_vote_counts(expected_counts):
        def list_vote_counts(index):
            return [proposal["vote_count"] for proposal in devnet.send_request(index, "/v1/governance")[1].get("proposals") or []]
        require(wait_until(lambda: all(list_vote_counts(index) == expected_counts for index in range(8)), 30), f"the vote counts are not {expected_counts}")

    def send_votes(votes):
        return list(executor.map(lambda vote: run_governance(devnet, vote[0], "vote", vote[1]), votes))

    def open_proposal(proposal):
        removed_member, index, _ = proposal
        result = devnet.run_command(index, "governance", "propose", "--remove-signer", removed_member, "--json", "--key", devnet.get_path(index, "keys/administration.key"), is_released=True)
        require(result.returncode == 0, f"the proposal failed: {result.stderr}")
        return json.loads(result.stdout)["hash"]

    hashes = list(executor.map(open_proposal, PROPOSALS))
    wait_for_vote_counts([1, 1])
    send_votes(zip(reversed(FAILED_SIGNERS), hashes))
    for (removed_member, _, _), proposal_hash in zip(PROPOSALS, hashes):  # Otherwise a declaration of readiness would follow each vote, and be checked again.
        list(executor.map(lambda index: require_governance(devnet, index, "ready", proposal_hash), [index for index in range(6) if format_member(index) != removed_member]))
    wait_for_vote_counts([2, 2])
    for index in FAILED_SIGNERS:
        devnet.stop_node(index)
    require(wait_until(lambda: all(devnet.get_status(index).get("finality", {}).get("reachable_signer_count") == 6 for index in range(6)), 30), "the failed signers count as reachable")
    require(devnet.submit_transfer(0, create_transfer(1))[1].get("status") == "final", "6 of 8 signers do not finalize")
    first_votes, second_votes = ([(index, proposal_hash) for index in proposal[2]] for proposal, proposal_hash in zip(PROPOSALS, hashes))
    if IS_CONTROL:
        results = send_votes(first_votes)
        require(wait_until(lambda: all(devnet.get_status(index).get("checkpoint", {}).get("epoch") == 1 for index in range(6)), 30), "the first proposal was not enacted")
        results += send_votes(second_votes)
    else:
        results = send_votes(first_votes + second_votes)
    transfer = create_transfer(1)
    is_final = wait_until(lambda: devnet.submit_transfer(0, transfer, 5)[1].get("status") == "final", 30 if IS_CONTROL else 12)
    finality = devnet.get_status(0)["finality"]
    report_result(not is_final and finality["quorum"] > finality["reachable_signer_count"],
                  f"the votes exited with {[result.returncode for result in results]}; {finality['reachable_signer_count']} of {finality['signer_count']} signers run, "
                  f"and the quorum is {finality['quorum']}; a new transfer is final: {is_final}")
