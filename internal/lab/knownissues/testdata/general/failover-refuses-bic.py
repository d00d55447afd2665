"""A look-up or stream that the own node serves also succeeds at a failover node.

GetTransfer and StreamEvents name a member by its BIC with an unregistered branch code, which a node maps to the institution, and the own node is down.
--control uses the registered BIC. Needs go and LINDQVIST_SOURCE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet, wait_until
from programs import GoClientCall, build_go_program
from support import get_transfer

with build_go_program() as binary, start_devnet(4) as devnet:
    transfer = create_transfer(1)
    require(devnet.submit_transfer(0, transfer)[1].get("status") == "final", "the transfer is not final")
    registered_bic = devnet.send_request(0, "/v1/network")[1]["members"][0]["bic"]
    member = registered_bic if IS_CONTROL else registered_bic[:8] + "B01"

    def read_first_results():
        calls = [GoClientCall(binary, devnet, "GetTransfer", failover_indexes=[2], timeout_s=40, Debtor=member, ID=transfer["id"]),
                 GoClientCall(binary, devnet, "StreamEvents", failover_indexes=[2], timeout_s=40, EventQuery={"Member": member})]
        require(wait_until(lambda: all(call.lines for call in calls), 45), "go-client printed no result")
        for call in calls:
            call.process.kill()
        return [call.lines[0].get("error") or call.lines[0]["value"]["status"] for call in calls]

    results = read_first_results()
    require(results == ["final", "final"], f"the own node does not serve the member {member}: {results}")
    require(wait_until(lambda: get_transfer(devnet, 2, transfer)[1].get("status") == "final", 30), "the failover node lacks the transfer")
    devnet.stop_node(0)
    results = read_first_results()
    report_result(results != ["final", "final"], f"with the own node down, the look-up and the stream of {member} give {results}")
