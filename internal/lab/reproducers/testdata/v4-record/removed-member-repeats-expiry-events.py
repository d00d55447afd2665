"""The event stream of a removed member repeats an expiry each time that it returns to a node.

Each of the member's two nodes has one pending transfer at the removal. The stream resumes from its last cursor at the primary, the secondary
and the primary. With --control, it resumes three times at the primary.
"""

import json
import sys
import tempfile
import time
import urllib.request
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import *

PRIMARY, SECONDARY, PARTITION_START_S, PARTITION_END_S = 0, 5, 5, 15


def run_governance(devnet, index, *arguments, node=None):
    result = devnet.run_command(index if node is None else node, "governance", *arguments, "--key", devnet.get_path(index, "keys/administration.key"), "--json")
    require(result.returncode == 0, f"governance {arguments[0]} of member {index}: {result.stderr}")
    return json.loads(result.stdout)


def enact_proposal(devnet, voter_indexes, *flags):
    result = run_governance(devnet, voter_indexes[0], "propose", *flags)
    for index in voter_indexes[1:]:
        if result.get("outcome") != "enacted":
            pass_barrier(devnet, index)
            result = run_governance(devnet, index, "vote", result["hash"])
    require(result.get("outcome") == "enacted", f"the proposal {flags} was not enacted: {result}")


def pass_barrier(devnet, index):
    status, checkpoint = devnet.send_request(index, "/v1/barriers", b"", "POST")
    require(status == 200, f"node {index}: POST /v1/barriers returned {status}: {checkpoint}")
    return checkpoint


def read_expiries(devnet, node, cursor):
    """Return the IDs of the expiries that arrive within 3 s, and the last cursor."""
    request = urllib.request.Request(f"{devnet.nodes[node]['api_url']}/v1/events?cursor={cursor}", headers={"Authorization": "Bearer " + devnet.nodes[node]["api_token"]})
    ids, deadline = [], time.time() + 3
    with OPENER.open(request, timeout=5) as response:
        while time.time() < deadline:
            name, _, value = response.readline().decode().partition(":")
            if name == "data":
                event = json.loads(value)
                cursor = event["cursor"]
                ids += [event["id"][:8]] * (event["event"] == "expiry")
    return ids, cursor


with tempfile.NamedTemporaryFile("w", suffix=".json") as faults_file:
    json.dump([{"at_seconds": PARTITION_START_S, "action": "partition", "sides": [[PRIMARY, SECONDARY], [1, 2, 3, 4]]}, {"at_seconds": PARTITION_END_S, "action": "heal"}], faults_file)
    faults_file.flush()
    with start_devnet(5, "--secondaries", 1, "--faults", faults_file.name, is_lab=True) as devnet:
        conditions_file = devnet.directory / "conditions.json"
        wait_until(lambda: "load_start" in conditions_file.read_text(), 5)
        start_time = datetime.fromisoformat(json.loads(conditions_file.read_text())["load_start"]).timestamp()
        time.sleep(start_time + PARTITION_START_S + 0.5 - time.time())
        transfers = {node: create_transfer(1) for node in (PRIMARY, SECONDARY)}
        for node, transfer in transfers.items():
            require(devnet.send_request(node, "/v1/transfers", transfer)[0] == 202, f"node {node} refused the transfer")
        enact_proposal(devnet, [1, 2, 3, 4], "--remove", "member-000")
        for node, transfer in transfers.items():
            require(wait_until(lambda: devnet.send_request(node, f"/v1/transfers/member-000/{transfer['id']}")[1].get("status") == "expired", 40), f"the transfer of node {node} has not expired")
        cursor, expiry_ids = "0", []
        for node in PRIMARY, PRIMARY if IS_CONTROL else SECONDARY, PRIMARY:
            ids, cursor = read_expiries(devnet, node, cursor)
            expiry_ids += ids
        report_result(len(set(expiry_ids)) < len(expiry_ids), f"the stream has the expiries {expiry_ids}")
